# Three races inside consumers, and a skip at an unclean election

IDs: K39 (0.5.0 K121), K70, K85
State: open after a lossy failover or an unclean election
Found by: a model testing consumers and groups

## How it showed

| ID | At | What happens |
|---|---|---|
| K85 | A failover | With `group.protocol=consumer`, `pause(assignment())` throws "No current assignment for partition" |
| K39 | A failover | With `group.protocol=streams`, a thread dies of "Consumer is not subscribed" |
| K70 | The writer's unclean election | A librdkafka member skips the surviving records in its queue. Once, one deadlocked |

## Cause

Each was tried on Kafka 4.4.0 without the agent.

| ID | On stock Kafka | Cause |
|---|---|---|
| K85 | **The same,** in 9 of 60 dismissals: 12 members, stopped five times for longer than their session | The client's background thread drops the assignment between the two calls |
| K70, the skip | **The same,** in 2 of 2 runs: 799 records | librdkafka [checks its fetcher's position](../own-positions.md) |
| K70, the deadlock | Not seen: 12 consumers of 100 partitions, whose new leader froze until it left the metadata | Read in 2.13.2. The handler of a failed position check holds the partition's lock and asks for the client's. `rd_kafka_toppar_forget_leader` takes them in the other order, when a broker is removed |
| K39 | **The same,** [in 1 of 150 dismissals](../clients-on-stock-kafka.md) at which the group's coordinator answered a moment late. Not seen in 126 without that delay | [Read in the client](../dismissing-members.md#kafka-streams-died-of-being-told-twice) |

## Fix

None is left for a broker. K85 and K39 follow from the dismissal, without which members skip records.
K39's two messages are already kept 5 s apart, and any other time only moves the race.
The deadlock needs a check that is unanswered when its broker leaves the list. It was seen in the refused 0.4.0, which kept those checks waiting after a failover. They are now refused at once.

## Test

K85 is an expected failure in `cases/groups/before_the_next_heartbeat.py`, and the skip in `by-hand/queue_at_an_election.py`.
K39 is one in `by-hand/streams_fenced_twice.py`, on stock Kafka. The deadlock has none: it turns on the order of two threads inside the client, and has not shown on this tree. `StreamsThreadsIT` guards the 5 s.
