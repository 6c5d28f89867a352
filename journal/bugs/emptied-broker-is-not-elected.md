# A partition's only replica is not elected after it returns with an empty disk

IDs: suite-2
State: Kafka's, and shown on stock Kafka. The cases no longer depend on it
Found by: a model reading a failure of `logs/change_on_a_doubted_writer.py`, once, on an overloaded machine

## How it showed

The writer's only broker was wiped and started. For 90 s none of its partitions had a leader, so no log came into doubt, and the case ended as inconclusive. Nothing was served or lost.

## Cause

The broker's first view of the metadata was from before its new registration. So it reported its new directory under its old epoch, and the controller refused that. Its second report came 70 ms after it had been unfenced.
At the unfencing its replicas still belonged to a directory that was gone, so none could be elected. Kafka holds no election when a replica is assigned to a directory that is online. By reading, its periodic preferred election ends this within five minutes.

One guess was wrong: that the stale view had used up Twinlog's suspicion of those replicas. `Broker.isCurrent` prevents that, and the controller's log has no election at all.

## Fix

None in the product. A case that starts a lone broker on a new disk calls `emptied.start_on_new_disk`, which orders a preferred election until every partition has a leader. That changes nothing where Kafka has elected.
Cases that wipe the controller too cannot meet the race, and `LinkLifeIT` already ordered the election.

## Test

`by-hand/new_disk_on_stock_kafka.py` is the expected failure. It has no agent, and a proxy delays the report. With that proxy, `change_on_a_doubted_writer` had no leader until the helper's election, and then passed.
