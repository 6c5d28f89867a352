# Default Java producers stay with a lost region for minutes

IDs: K35, K76, T3 and T6 of K84
State: fixed for the Java 4.4 clients that [are called](../calling-clients-out-of-a-silent-region.md). Open for the others, unless each name has [a second address](../many-dead-brokers.md#with-tls-and-a-silent-region)
Found by: a model testing failovers on separate machines, and the refused 0.4.0

## How it showed

[Among 48 dead brokers](../many-dead-brokers.md) the last default producer took over 60 s. One was seen never to leave a silent region. That needs only three brokers:

| Three frozen leaders, 20 producers of each kind, one run | Default: writing after 100 s | With the manual's settings: the last, s |
|---|---|---|
| A pair, failed over | 3 | 24 |
| One cluster of stock Kafka, where a fourth broker takes over | 9 | 32 |

A new client that first tries a silent standby waits alike. That, and transactional producers at 2 x 48, were not run again. Transactional producers [stay on stock Kafka too](../clients-on-stock-kafka.md).

## Cause

By the client's source, it opens no connection for a Metadata request while another is being opened. It dials each silent leader again as soon as the last attempt has timed out,
so one nearly always is. A producer that misses the gap after its first timeouts waits for `metadata.recovery.rebootstrap.trigger.ms`, five minutes.

## Fix

The dead brokers answer nothing, and the live ones are not asked. The client would have to hold a socket to the standby beforehand. [One way to that](../calling-clients-out-of-a-silent-region.md) is built, and on by default. These others were reasoned through, and not built.

| Way | Why not |
|---|---|
| Name a standby broker as a leader | Those writes would wait for the other region, and for 30 s when it is silent |
| Name only the standby's brokers in a client's first answer | Every start would depend on the standby, and the client closes the socket after nine idle minutes |
| Hang up now and then | A producer with records dials its leaders first |

The [settings for a silent region](../../docs/clients.md#settings-for-a-silent-region) cure it for nearly all. Each producer tries its bootstrap servers at random, so a rare one can still meet only silent ones for a minute.
That is part of this open bug: the case passes only if all write, and fails the build if more than two of twenty such producers do not.

## Test

`cases/flips/silent_region.py` requires every default producer to cross. A rare one with the settings may stay, as an expected failure. `STOCK=1` is its control.
