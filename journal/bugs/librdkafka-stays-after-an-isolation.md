# A few transactional librdkafka producers stand still after an isolated writer's failover

IDs: apps-6
State: open
Found by: a model testing clients and connectors

## How it showed

3 and 4 of 100 producers that commit offsets had committed nothing 40 s after the failover. One went on after 69 s.

## Cause

Not traced. The client had just dropped the old writer's brokers, which the Metadata answers no longer list. Not tried on stock Kafka.

## Fix

The hope was that [hanging up on requests for topics](old-writer-teaches-its-topics.md) would cure it. It did not: in three runs with that change, 0, 1 and 1 of 100 stood in `send_offsets_to_transaction`. Still to try: list the old writer's IDs to librdkafka for some seconds more.

## Test

`by-hand/librdkafka_leaves_an_isolated_writer.py`, an expected failure. It is a race, and too costly for the build.
