# librdkafka's calls for the controller stay with a silent region

IDs: bperm-5
State: open without the setting below, as on stock Kafka
Found by: a model testing the fixes for following listeners

## How it showed

The writer's region was frozen and failed over. With the manual's settings, `describe_cluster` timed out for all of 90 s, in 4 of 4 clients. The other admin calls followed, and all did when the region was killed.

## Cause

The client waits for the broker that it last knew as the controller, and asks nobody else until its next refresh of metadata, after five minutes. Stock Kafka does the same when that one broker is frozen:

| Four clients of each kind, one run | Left within 75 s | With `topic.metadata.refresh.interval.ms=5000`: all left after, s |
|---|---|---|
| A pair, failed over | 0 | 23 |
| One cluster of stock Kafka | 0 | 11 |

## Fix

None in a broker: the silent ones answer nothing, and the live ones are not asked. To name a standby's broker as the controller would only move the wait to the standby's silence.
The [settings for a silent region](../../docs/clients.md#settings-for-a-silent-region) now include that one.

## Test

`cases/flips/admin_in_a_silent_region.py` requires a client with that setting to follow, and is expected to fail for one without. `STOCK=1` is its control.

## Cost

None.
