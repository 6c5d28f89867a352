# A lossless failover committed a dead instance's record

State: fixed for every new instance; open if an instance that the lost records had fenced goes on
Found by: a model following a lead on [lost markers](../lost-markers.md)

## How it showed

A degraded writer lost power, and the end of a coordinator's log, but kept a version 2 producer's open record. The successor got the same epoch and committed elsewhere. A lossless failover then committed the dead instance's record.

## Cause

The failover judged a hanging part by its epoch alone. It could not ask whether the decision lists the partition, since a log that lost only the adding shows the same decision, and that commit is real.

## Fix

A log loses its end only at an election. So if the producer's start and the decision have the same leader epoch, no adding can be missing between them, and a partition that no decision since the start lists is another instance's (`Instances`).
That part is aborted, and the history has it as `hanging`.

The part is still committed if the log had an election between the start and that decision, if the standby's coordinator first read them after a compaction, if brokers do not verify transactional writes, or if the partition shares one of 16,384 bits with one of the successor's.

The first form forgot unverified writes, and aborted such a producer's offsets in `hanging_at_a_lossless_failover.py`.

## The cause itself

A degraded link synced each step of a transaction, but not a producer's start. So a loss of power could take the start, and the log then gave the same epoch again. Now a start is synced like the other steps.
Every epoch that a client hears of is then with the standby or on the replicas' disks, since the only other thing that raises one is a decision.

What was left needed a log that loses what it had synced, to an unclean election or a restore. `epoch_issued_twice.py` truncates regardless of syncs, and so stands for those.

| Other way, by reading | Why not |
|---|---|
| Call no failover lossless while `transactions-hanging` holds | Only the writer knows that, and it is gone. The lossy failover also aborts the part where its commit was real, and every commit beyond the recovery point |
| Follow a producer across elections, which would pass the expected failure | A log that lost only the adding at that election looks the same, and its real commit would be torn |

## A new producer ID

A coordinator does know that its log may have lost its end, as every leader does (`Doubts#lossEpoch`). From then on each ID's next instance gets a new producer ID, in the way that was built for producers that return after a failover (`ShortenedLogs`).
The dead instance's part then has an identity that no later commit shares, whatever elections and compactions follow. It hangs, `check` names it, and a failover aborts it.

**Left:** the predecessor of the lost instance is no longer fenced, and if it is still alive its own next epochs are the lost ones. `Instances` covers that only if it asks for a new epoch, and its log then has no election before its commit.

## Test

`cases/producers/adding_lost_with_the_power.py` has the start, and takes only what was not synced.

`cases/producers/epoch_issued_twice.py`, which has a successor that commits after a further election, and a predecessor that takes the epoch; and `InstancesTest`, which has the expected failure of the election.

## Cost

Up to 2 KB for each of a producer's last four starts, in the standby's memory. While the link is degraded, a transactional producer's start waits for a sync.
Which IDs were renewed is only in memory, so after such a loss each new coordinator renews an ID once more. A fenced instance is then told of another producer ID, and not of another epoch.
