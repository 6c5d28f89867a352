# `lost` vouched for what release 0.3.0 had not noted

IDs: none (two leads on `lost` and replay)
State: fixed
Found by: a model testing a pair on two releases

## How it showed

Once, `lost` listed 19 of 20 undone commits and exited 0. That run was not kept. In a staged failover from 0.3.0 to this release, it listed 20 of 20 in both transaction versions, and said that it was
incomplete where the last had no marker. But it left out three commits without a word: the old writer had deleted one's records and another's topic, and the new writer the third's topic.
The replay refused those producers' other transactions because the old writer "had lost the end" of a log, which it had not.

## Cause

`lost` took the absence of an event for proof, although only 0.3.1 [records them](old-writers-logs.md). The replay had one reason for every missing part.

## Fix

`lost` is incomplete if the old writer had a node of 0.3.0 at its rejoin. The replay speaks of a lost end only if the history has one.

A topic that the old writer deleted whole is not counted if none of its records had crossed. Nor are the lost records of one that a new writer on 0.3.0 [has deleted](suffix-of-a-deleted-topic.md).

## Test

`OldLogsTest` requires that reason for a note as 0.3.0 stored it, and `LostTransactionsTest` has the replay's. `system-tests/by-hand/upgrade.py` requires that reason of `lost`, and no other, for exactly those rejoins; it needs the previous release, so the suite does not run it.

## Cost

`lost` exits with 1 for every failover whose rejoin 0.3.0 took part in, with the same list.
