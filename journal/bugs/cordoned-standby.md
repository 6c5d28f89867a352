# A cordoned broker kept the standby from copying new topics

State: fixed
Found by: a model testing operators' routines

## How it showed

With one of two brokers cordoned, a new topic was never copied, and no group's offsets crossed.

## Cause

The copy asked for as many replicas as there were registered brokers, and Kafka places none on a cordoned one.

## Fix

The controller lowers the count to the brokers that Kafka would use, for every topic that Twinlog makes. Counting in the driver would have missed new partitions:
Kafka gives those the first partition's count, and refuses otherwise. They are now planned as a stand-in topic's, and renumbered.

## Test

`cases/links/cordoned_standby.py`.

## Cost

Such copies stay weaker until they are reassigned, which `weaker-replication` says.
