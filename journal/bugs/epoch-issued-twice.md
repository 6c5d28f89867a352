# A lossless failover committed a dead instance's record

State: fixed; open if the coordinator's log had another election or a compaction in between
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

## Test

`cases/producers/epoch_issued_twice.py`, which was the expected failure, and `InstancesTest`, which has the expected failure of the election.

## Cost

Up to 2 KB for each of a producer's last four starts, in the standby's memory.
