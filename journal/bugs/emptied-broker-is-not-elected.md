# A partition's only replica is not elected after it returns with an empty disk

IDs: suite-2
State: open; by reading it is Kafka's, which was not shown on stock Kafka
Found by: a model reading a failure of `logs/change_on_a_doubted_writer.py`, once, on an overloaded machine

## How it showed

The writer's only broker was wiped and started. For 90 s none of its partitions had a leader, so no log came into doubt, and the case ended as inconclusive. Nothing was served or lost.

## Cause

The broker's first view of the metadata was from before its new registration. So it reported its new directory under its old epoch, and the controller refused that. Its second report came 70 ms after it had been unfenced.
At the unfencing its replicas still belonged to a directory that was gone, so none could be elected. Kafka holds no election when a replica is assigned to a directory that is online. Its periodic preferred election should end this.

One guess was wrong: that the stale view had used up Twinlog's suspicion of those replicas. `Broker.isCurrent` prevents that, and the controller's log has no election at all.

## Fix

None was built, so there is no cost. The case is as it was, and other cases that wipe a lone broker can meet the same race.

## Test

None shows it at will: the window is between two requests of a starting broker.
