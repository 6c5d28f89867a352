# `lost` names a transaction that the new writer has, after the old one's unclean election

IDs: chk5-3
State: fixed
Found by: a model testing with a secured `chaos-small`, seed 9516

## How it showed

The writer elected replicas that were behind, and died before the standby [had heard of it](election-never-heard-of.md). After the rejoin, `lost` named six records that
read-committed consumers get from both clusters. The rejoin's report listed such transactions as aborted. The replay wrote none of them again.

## Cause

In one partition the cut was at 1414, and the old writer's suffix began below it, at 1373. A transaction had its record at 1371, and the new writer had its commit marker between those two.
The election took that marker from the old writer. The likely cause is that `UndoneCommits` takes what is open at the suffix's start for open at the cut, without asking the new writer's log.

## Fix

A record from before the range is not gone if its producer's next marker in the new writer's log is a commit (`RangeReplay.endCrossed`). `lost` leaves it out, and a replay writes the producer's later transactions without it.

The rejoin's report and the export went by the old writer's log alone. Where a suffix begins below the cut, the rejoin now asks the new writer's leader whose markers lie in between (`SurvivingCommits`).
The failover's own list of aborted transactions would have needed no call, but it lacks a partition that was cut late, and a part that is wrongly left out tears a replay.
The first mend covered only transactions that commit in the suffix. The case then showed that one which stays open is saved by another path.

## Test

`cases/replay/surviving_commit.py` and `RangeReplayTest`.

## Cost

None.
