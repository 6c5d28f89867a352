# A commit outlives results that the standby lost with its power

IDs: hist-3
State: fixed
Found by: a model testing histories of clients' requests

## How it showed

The standby lost power, and the writer died before it was back. The failover kept a plain pipeline's commit, and opened partitions whose tails were gone: 96 of 400 inputs never got a result.

## Cause

Safe offsets are stored every 2 s, on the word of copies that are not synced. A partition without transactions gets a mark every 10 s, and only marks keep a short log closed.

## Fix

The driver also stores older offsets, once the point has marked all that was acknowledged before them (`MarkedOffsets`). A result partition then either holds those results, or is short and stays closed.
Log starts wait for these offsets, and have the partitions marked out of turn.

A standby's broker that went down with its machine leaves a note, which goes once the copies have caught up (`PowerLosses`). A failover that finds one takes plain commits only up to the marked offsets,
also where the coordinator's own log has later ones. Any other failover is as before.

A coordinator keeps its later offset if the shadow cannot say what came before: where that has lost the generation's first records, is being copied again, or has gaps and no commit of that offset.
A broker that is still down at the failover leaves no note. Neither was staged.

## Test

The case `results_lost_with_power`, which was an expected failure before, and `CausesTest`.

## Cost

After such a failover plain groups read about 10 to 20 s again, also if only one broker had rebooted. A group whose first commit is that recent has no offset.
A log start takes one more pass of the point to cross, and a round if a leader of the writer has changed. The metadata log gets one more record every 2 to 10 s.
