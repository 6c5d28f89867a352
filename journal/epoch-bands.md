# Each generation has a band of leader epochs

## The problem

Mirrored batches keep the writer's leader epochs. If both clusters count from zero, one epoch can mean different records
on each, and the epoch history can no longer find their common prefix. Clients also discard metadata whose epoch is
below one they have seen, and keeping topic IDs removes their only way to forget it.

## Options

| Option | Cost |
|---|---|
| Rewrite epochs while mirroring | The copy is no longer byte for byte, and committed offsets still carry the writer's epochs. Not built. |
| Raise the standby's epochs at the flip | It cannot know the highest epoch that a dead writer reached. And it is slow: see below. |
| Give each generation a band, and move the standby into the next one early | About 2,000 flips in a link's life. |

Measured with a throwaway agent on ten brokers and 12,000 partitions:

| Change | Committed | Applied on the slowest broker |
|---|---|---|
| One record that changes the role | | 30-49 ms |
| A jump of every leader epoch | 0.15-0.24 s | 3.4-4.1 s |

Most of the jump is one epoch checkpoint for each leader, with two fsyncs, done in turn on the metadata thread. A 2 s
switchover has no room for it, so the jump is made on becoming the standby, and a flip writes only the role.

## How it is done

- The partition's own record is written again with the new epoch. The partition epoch must rise too, or brokers
  silently ignore the change.
- The jump goes in batches of at most 8,000, each of which looks afresh at what is still below the band. One metadata
  transaction would reach brokers as one change, but nothing needs that, and it would be lost at a controller change.
- Topics and partitions created later get their first epoch inside Kafka's own create operation. Raising them afterwards
  would leave a moment in which they take writes at epoch 0.
- `__transaction_state` is raised too, though it is in no link. Its leader epochs are the coordinator epochs in
  transaction markers, and a mirrored marker would otherwise fence the new writer's coordinator.
- Epochs never go down, so a topic cannot join a link whose band it has passed. A new link starts above all its topics.

A band holds 2^20 epochs. Kafka's own elections are not stopped at its end; `status` warns at half.
