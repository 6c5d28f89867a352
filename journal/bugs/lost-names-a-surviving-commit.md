# `lost` names a transaction that the new writer has, after the old one's unclean election

IDs: chk5-3
State: open
Found by: a model testing with a secured `chaos-small`, seed 9516

## How it showed

The writer elected replicas that were behind, and died before the standby [had heard of it](election-never-heard-of.md). After the rejoin, `lost` named six records that
read-committed consumers get from both clusters. The rejoin's report listed such transactions as aborted. The replay wrote none of them again.

## Cause

In one partition the cut was at 1414, and the old writer's suffix began below it, at 1373. A transaction had its record at 1371, and the new writer had its commit marker between those two.
The election took that marker from the old writer. The likely cause is that `UndoneCommits` takes what is open at the suffix's start for open at the cut, without asking the new writer's log.

## Fix

None was tried. Where a suffix begins below the cut, look for the named records on the writer before you send them again by hand.

## Test

`by-hand/surviving_commit_is_lost.py` is the expected failure. The drill's `loss-accounted` finds it when `failover-unclean` happens to tear such a transaction.

## Cost

None.
