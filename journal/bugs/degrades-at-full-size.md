# At full size a synchronous link degrades with no fault

State: open at full size, and mended where one machine shows it
IDs: 0.5.0 K105, 0.5.0 K179
Found by: a model running [a drill on separate machines](../synchronous-on-separate-machines.md)

## How it showed

On 2 x 48 busy brokers at 100 MB/s, five of five switchovers left the link without its protection for 13 to over 40 s. A failover in such a time needs `--accept-loss`.

## Cause

One receipt of 12,000 that stood still for a second degraded the link, and [several things made receipts late](../slow-or-lost.md#why-copies-were-late).

## Fix

The link now degrades for [a broker that makes no progress](../slow-or-lost.md). [Since then](../rate-on-separate-machines.md), one switchover at 1,200 MB/s kept it level, and one at 2,000 did not.
A load that starts at full rate on cold brokers still degraded it twice of two times, and steady running at 2 GB/s did after 251 s.
A record [may now wait 10 s](../returning-at-full-size.md). At 100 MB/s the link stayed level through its start and four switchovers. A cold start at 2 GB/s still degraded it, after 4 s.

Now [a copy that moves never degrades the link](../pushing-back.md), and producers wait instead. That has not run at full size. A broker that stands still for a second, as cold ones did, still degrades it.
Kafka's small default for `replica.socket.receive.buffer.bytes` should now cost rate and not protection, but one machine never showed that form.

## Test

`SlowOrLostTest`, `ManyBrokersTest`, `logs/one_slow_copy.py` and `logs/slow_is_not_lost.py` show the mended part. One machine cannot run the rest.

## The followers' buffer

The agent now lets the kernel size a follower's receive buffer, unless `replica.socket.receive.buffer.bytes` is set. `SocketBuffersTest` checks the setting; its effect on the rate was not measured again.

## Cost

Measured, once: a partition that is offered 1.5 times its connection of 1 MB/s now gets 0.98 MB/s. b2c90192 took it all, and degraded within 45 s.
[The other prices](../pushing-back.md#the-prices) of holding writes back are by reading, and its CPU was not measured.
