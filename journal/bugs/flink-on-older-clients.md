# Flink on a Java client before 4.0 would restart for ever after a failover

IDs: K71, cli3-2
State: fixed
Found by: a model testing the client matrix

## How it showed

First by the connector's source, and with single requests: a repeated commit got the same error each time. A model testing clients then ran Flink 1.20.1 with connector 3.4.0 on the first fix,
and saw 45 restores and no checkpoint in 55 s (cli3-2).

## Cause

Flink repeats a refused commit at each restart. It gives it up only on "fenced" or "unknown producer", and those clients got neither.

## Fix

A repeat of a refused commit is fenced, also after an abort or a renewal.

The first fix forgot the refusal at an abort, on the belief that Flink never aborts. But closing its failed producer does. The finder read the log as a renewal of the producer ID instead; with only that
mended, the real connector still restarted 45 times, and the broker had renewed nothing.

## Test

`cases/producers/stale_requests.py`. Flink 1.20.1 itself was run by hand.

## Cost

Such a client that retries a commit whose refusal it never got is fenced.
