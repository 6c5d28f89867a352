# kafkajs, kafka-python and aiokafka stall, fail or repeat at a flip

IDs: K28, K41
State: open
Found by: a model testing producers and transactions, from the code and the manual

## How it showed

See [aborting-after-a-failover.md](../aborting-after-a-failover.md), which also has their controls on stock Kafka. Nothing was run again.

## Cause

The libraries do the same when a broker fails. Why kafka-python reads records again was not found.

## Fix

None. The manual says what their applications must do.

## Test

No expected failure: each is a race inside the library.

## Cost

None.
