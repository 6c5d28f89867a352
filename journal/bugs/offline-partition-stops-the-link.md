# One offline partition made a lost standby stop all writes

State: fixed, unless the crash comes while the standby is away
IDs: cutsa-1
Found by: a model testing the fix for [a short writer](short-writer-degrades-by-itself.md)

## How it showed

A broker of the writer was down, with the only replica of one partition. The standby died later, and no other partition took a write until an operator acted. 0.5.0 wrote again within 4 s.

## Cause

Any partition without a leader counted as one that may come back short, with no limit of time. The first mend spared only a broker that had stopped in order.

## Fix

A partition no longer counts once the standby has raised its stamp since it went offline (`ShortLogs`). [The options](../only-a-named-cause-degrades.md#a-partition-that-is-offline) and what is left are in the design's entry.

## Why the rest stays

Nobody can tell whether a crashed broker will return with its disk. If the writer goes on and the partition returns short, only the standby has its tail, and only the writer has the other partitions' new records.
Either choice of a copy then takes acknowledged records out of the log. A wait of any fixed length only moves that case, and a sync when the standby falls silent does not cover a lost disk.
Copying the tail back from the standby would give both, but that is [a second mirror](../last-replica.md#options). So the writer waits, which costs only time.

## Test

`cases/links/short_writer_keeps_waiting.py`, which fails without it. `by-hand/crash_beside_a_lost_standby.py` is the expected failure. It first requires that `check` names the partition, and that its advice ends the wait.
In one run on 2 x 3 brokers, `check` had `writes-wait` once Kafka had fenced the broker. `link alter --mode async` took 5.6 s, and the waiting write was then acknowledged. After both had returned, `--mode sync` gave `zero-loss`, with the same records on both sides.
`by-hand/crash_while_the_standby_is_away.py` is the expected failure. With `CONTROL=1` it goes on without the standby, and shows the loss.
