# A position from before a failover was believed

IDs: K4, K5, K45, 0.5.0 K166
State: fixed
Found by: a model testing consumers and groups

## How it showed

A member that had joined again committed old work with its old epoch, and its group skipped 300 new records. So did a group whose first commit, without an epoch, came after five minutes.
The other way round, a client that never reads its offsets was refused for good (K45).

## Cause

Sarama repeats the epoch that it fetched, so members were believed whatever their epoch. The doubt about first commits ended with time, so that new jobs could start.

## Fix

No epoch from before a failover is handed out, so one proves an old position, and is lowered whoever sends it, [Sarama apart](sarama-held-at-the-cut.md). The doubt has no end in time.
K45's commits cannot be told from K4's, so they are still refused. The manual gives the one command that ends that.

## Test

`VerdictTest`, `ConsumersIT`, `GroupsIT` and `cases/groups/busy_pipelines.py`.

## Cost

After any failover, a new group's bare commit without an epoch is refused until its sender reads the group. A Sarama consumer that does not give its name, fetched an old epoch above 0 from release 0.3.0, and has not yet committed past the cut, is held there until it fetches again.
