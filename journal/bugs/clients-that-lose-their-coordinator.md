# kafkajs, kafka-python and aiokafka stall, fail or repeat at a flip

IDs: K28, K41
State: open
Found by: a model testing producers and transactions, from the code and the manual

## How it showed

See [aborting-after-a-failover.md](../aborting-after-a-failover.md), which also has their controls on stock Kafka. aiokafka's stall showed again in three runs of three, and kafkajs's duplicates in one.

## Cause

The libraries do the same when a broker fails.

One cause of kafka-python's repeats needs no fault. In 2.3.0 its heartbeat thread can complete a fetch while the application's thread is choosing partitions for the next, so both ask for
one offset. `poll()` drops the second answer, but the iterator moves its position only later, and returns both. Against librdkafka's mock broker, with threads made to switch often, three
iterating consumers repeated 59 to 66 of about 4,000 records each, and three polling ones none. That fits a failure of `RunningClientsIT` at a load of 250: six records of one partition, all below the
commit from before the first switchover. Its application now polls, and every assertion is as it was.

## Fix

None. A part that kafkajs has numbered anew is a new record to any broker, and aiokafka sends a live broker nothing about its transaction that could be answered.
The manual says what their applications must do.

## Test

`cases/producers/lost_coordinator.py`, expected to fail for aiokafka's stall, and by chance for kafkajs's duplicates. `RunningClientsIT` bounds the repeated reads by the last stored commit.
kafka-python's dropped request is a race inside the library, and has no expected failure.

## Cost

None.
