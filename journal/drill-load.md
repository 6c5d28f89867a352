# A load that can show the faults of 0.2.1

## The problem

The drill passed on 0.2.1 while other clients skipped records. Its consumers never paused, always committed with epochs, and had no static IDs. Its only pipeline was
transactional. No fault took unsynced bytes, and flip time left out transactional producers.

## What was added, and how

| Need | Options | Chosen |
|---|---|---|
| Other kinds of consumer | More group styles, or a second dimension | A habit beside the style, so that twelve groups give both protocols every habit. Consumers that use `assign()` get none: no answer of a broker protects their buffers |
| A plain pipeline | A topic of its own, or an existing one | An existing plain topic, so that every profile keeps its layout |
| A loss of power | A file system that drops writes, or shortening segments after a kill | Shortening, which needs no privileges. Each replica loses its own share of its last 30 s |
| Transactional producers in flip time | The first commit begun after the flip, or the first transaction that writes past the cut | The second, less the time that it is then held open. The first counts up to five holding times |
| librdkafka | In the drill, or in `RunningClientsIT` | Only there, beside older Java clients, kafka-python, aiokafka and kafkajs. Before the fixes that test failed 11 of 55 cases |

The new drill was not run against 0.2.1 itself. Purges, and consumers that die with their region, are in system tests and not in its load.

## What went wrong

The new load raised three false alarms, and together they failed the first five `chaos-small` seeds.

- `pause` throws if the consumer protocol's background thread has just taken the partition away.
- A member that commits without epochs is sent to the log's start after the writer's own unclean election, as on stock Kafka. The checker allows that only where it has seen the
  offset refused inside the tear, and stock consumers reset without a word. They now reset by hand and record it. Widening the checker instead would have excused a product that lost the commit.
- A batch whose delivery timeout ends just as it is refused fails with that refusal, and not with a timeout.

`members-keep-place` was right for 0.2.1 and wrong once a failover dismissed members. It now allows one return for each member, partition and failover, and none at a switchover.

## What is weak

After a loss of power the checker excuses a partition's suffix from the first offset that any replica lost. Kafka keeps what the replica that it elects has, so this excuses too much, and
nearly always everything past the cut. Reading the elected replica's end after the restart would be exact, but would also excuse a product that had destroyed the suffix by then.
