# A librdkafka consumer locks up if its new leader dies at once

IDs: 0.5.0 K114, 0.5.0 K92
State: open, as on stock Kafka
Found by: killing the new writer under load, 50 ms after a switchover

## How it showed

One member stopped reading and sending heartbeats, for good, with no error. That was find 22 of the [independent check](../independent-check-0.5.md), seen in 1 of 11 such deaths.
The first guesses were wrong: it had not [forgotten the standby](producer-forgets-the-standby.md), and the group protocol does not matter.

With 128 members on librdkafka 2.13.2, three stopped at the first such death. Two of them used the classic protocol.

## Cause

A debugger showed the same two stacks in all three.

| Thread | Holds | Waits for | In |
|---|---|---|---|
| The main one | The partition's lock | The client's lock, to write | `rd_kafka_toppar_handle_OffsetForLeaderEpoch`, which asks for metadata after a failed request |
| The dead broker's | The client's lock, to read | The partition's lock | `rd_kafka_toppar_undelegate` or `rd_kafka_toppar_forget_leader`, from `rd_kafka_broker_fail` |

The consumer hears of a new leader, and queues a check of its position there. That broker dies. When it leaves the list of brokers, its thread fails the queued checks and then lets go of
its partitions, while the main thread handles those failures. The second half came with librdkafka 2.10 or just before, and by reading 2.16 has both.

On stock Kafka the same happens when a broker is elected just as it dies, and is then fenced: 2 of 100 consumers stopped, in one run. No stacks were taken there.
A switchover moves every leader at once, so a death just after it exposes every consumer.

## Fix

None. Two cures were built, for 20 s after a cluster takes its clients back, and both were dropped. Each row is one run, with 150 consumers of 64 partitions whose new leader refused connections and then died.

| The dead cluster's IDs | Consumers that stopped |
|---|---|
| Leave the list, as today | 1 |
| Stay, with a live broker's address | 13 |
| Stay, with their own addresses | 2 |

No stacks were taken. By the source, any failure of that broker's connection also hands its partitions to their new leader, so leaving the list is probably not needed for the deadlock.
No record is lost or skipped. A group gives the member's partitions to the others after its session, and the process must be restarted.

## Test

`by-hand/reader_of_a_dead_leader.py` is an expected failure on stock Kafka, and `readers_at_a_take_back.py` on a pair.
