# A switchover whose new driver loses its disk drops the members of consumer groups

IDs: 0.5.0 K192
State: fixed
Found by: a model's [independent check](../independent-check-0.5.md) of a5c4d383

## How it showed

The drill's `members-keep-place`, 45 times, in `chaos-small` with seed 6010 and `--mode sync`, on a machine with a load of about 230. The link was degraded. The new writer's driver was killed at the cut of
the first switchover, and came back with an old disk. Members of at least three groups on the consumer protocol then joined again, and read records twice. No other rule broke, so nothing was lost or skipped, and no
group went below its commit.

## Cause

A second settlement dismissed the members, and the link opened before it had installed them again. That order was staged, and loses the member in both modes. That the drill met the same order is inferred from its logs.

### What the logs show

| Time | Broker | Event |
|---|---|---|
| 16:26:10.7 | 202 | The next driver begins the step `settle` |
| 16:26:14.4 | 202 | The link opens |
| 16:26:18.2 | 203 | "Loaded classic group ... with 0 members" for groups 1, 7 and 10, all in `__consumer_offsets-1` |
| 16:26:20.1 to 20.9 | 203 | Their members join again |

From 16:26:10 to 16:26:59 Kafka finished no load of that partition, so the coordinator was not reloaded. The line probably comes from `Sessions#start`, which `Keeper#clamp` calls once the link is open.
In that time no broker warned of an incomplete shadow, or of members that could not be carried over. A settlement logs neither its start nor a failure that can be retried.

### What the code allows

1. A first `Settlement` installs the members and writes the mark of the new generation.
2. The `Keeper` settles again while the link is `PROMOTING`. It does so if the first try failed, as when the mark's write times out but stays in the log, or if the driver's cuts and the link's order
   differ in `keepsTransactions`. Which of these happened is not known.
3. `GroupAccess` is `CLOSED` in that phase whatever the mark, so `Settlement#clear` dismisses the members. The first mark stays.
4. The link opens. With that mark the access is `OPEN`, so `unlessOpen` silently skips the remaining writes, among them the members.
5. `Keeper#open` finds the mark and does not settle again. The groups have offsets and no members.

One other path drops members without a warning: `Settlement#run` installs none if the shadow is not whole. The logs do not rule it out, but it fits less well, since the member had been installed once.

## Fix

A settlement withdraws this generation's mark in the write that dismisses the members, ahead of their records. If the link has opened by then, the write is skipped and the first
settlement stands. Otherwise the coordinator stays `CLOSED` until the new mark is written. The withdrawn mark names the generation before and keeps the last failover, so no format changed.
A repeated settlement and a shadow that is not whole are now logged.

A repeated settlement of a lossy failover also forgot that the failover before it was recent (`GroupMark.settled`). That was found by reading, and is mended too.

The other path (K192) is a shadow that is not whole. At a switchover every commit is safe and the final point covers all, so a gap from compaction leaves a shadow whole.
One that is short of the point [now waits for the operator](new-writer-loses-power.md), in either mode, and its members rejoin only if the loss is accepted.
That left the note of a refill. It is removed up to 2 s after the copy is complete, and never once mirroring has stopped. So a coordinator that settled after a switchover's opening dropped its members.
So did any at a lossless failover, which the earlier reading had missed. Now the note counts for nothing at a flip that loses nothing.
Holding the handover until the note has gone was not built: it would lengthen the pause, and cannot help a failover.

## Test

`RepeatedSettlementIT` moves the coordinator during a promotion, and opens the link while the second settlement is held before its members. Without the fix the member lost its partition in both modes.
`RefilledShadowIT` keeps the note through both kinds of flip.
