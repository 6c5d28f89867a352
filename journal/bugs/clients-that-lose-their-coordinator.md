# kafkajs, kafka-python and aiokafka stall, fail or repeat at a flip

IDs: K28, K41
State: open
Found by: a model testing producers and transactions, from the code and the manual

## How it showed

See [aborting-after-a-failover.md](../aborting-after-a-failover.md), which also has their controls on stock Kafka. aiokafka's stall showed again in three runs of three, and kafkajs's duplicates in one.

## Cause

The libraries do the same when a broker fails. Why kafka-python reads records again was not found.

## Fix

None. A part that kafkajs has numbered anew is a new record to any broker, and aiokafka sends a live broker nothing about its transaction that could be answered.
The manual says what their applications must do.

## Test

`cases/producers/lost_coordinator.py`, expected to fail for aiokafka's stall, and by chance for kafkajs's duplicates. `RunningClientsIT` bounds the repeated reads by the last stored commit.
kafka-python's dropped request is a race inside the library, and has no expected failure.

## Cost

None.
