# Coordinators' logs cross as shadow topics

## The problem

Offsets committed in a transaction must share its fate, and each transactional ID's last outcome must cross over. Both
are decided by the recovery point. A point is usable only once everything below it is durable on the standby, but a
transactional offset may be applied only once a usable point covers it. So there must be a durable place for what has
arrived and is not yet applied.

## Options

| Option | Finding |
|---|---|
| Poll the writer's offsets | Too old, and it cannot tell which transaction an offset belonged to. |
| Tail the writer's log and write pending offsets into the standby's own coordinator | It needs a second fetcher, a second way to notice divergence, stored positions, and markers of our own in `__consumer_offsets`. |
| Mirror the two internal topics into shadows with the ordinary fetcher | They are replicated, truncated on divergence and covered by the point like any partition. Chosen. |

The options were compared by reasoning; only the third was built.

## What it costs

- Each commit is written twice on the standby: to the shadow, and to its own `__consumer_offsets`.
- Both clusters need the same number of partitions in each internal topic, so that coordinator *i* reads shadow
  partition *i* alone. A link is refused otherwise.
- A coordinator keeps no position. After a move it reads its shadow partition from the start, which also makes "replace,
  never merge" the only path.
