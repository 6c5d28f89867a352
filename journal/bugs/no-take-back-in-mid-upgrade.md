# No handover is taken back by itself while a node runs 0.3.0

IDs: bflips-3
State: gone, with its code and tests, since 0.5.0 [runs beside no 0.3.0](../oldest-peer.md)
Found by: a model testing the fixes of the flips

## How it showed

With the witness still on 0.3.0, a switchover's new writer was killed at the handover. Nobody wrote 45 s later. A pair that is all on 0.3.0 takes the link back in 10 s.

## Cause

The [safe take-back](seal-on-a-stale-look.md) needs grantors that can hold and seal on a condition, and 0.3.0 cannot.

## Fix

A witness of 0.3.0 seals on no condition, but its answer says in the same step when it last granted. So the old writer holds, seals it, and goes on only if that answer shows no grant
since the handover. Otherwise it lets go: the new writer is deposed with all that it wrote, and `status` shows a `stalemate`.

With 0.3.0 in a cluster no safe take-back exists. Such a new writer takes its lease before it opens. So the old writer and the witness hear the same from one that died in its promotion as from one that
opened, acknowledged writes and was cut off, and to take the link back from that one loses them. And an old writer's node of 0.3.0 goes on granting during a hold.
`status` shows `no-writer` and advises the failover, which needs no vouching.

## Test

`UnattendedTest.aTakeBackAtAnEarlierWitnessDropsNoWrite` wakes the new writer at each moment around the seal, and loses writes if the answer is not looked at.
`whileAClusterRunsAnEarlierReleaseAHandoverIsTakenBackOnlyByTheOperator` shows what is open.

## Cost

With a witness of 0.3.0, a new writer that gets its first lease within a round trip of the seal, or before a frozen witness reads it, stops until an operator fails over.
