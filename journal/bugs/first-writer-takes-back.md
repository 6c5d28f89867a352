# A link's first writer hung its groups and transactions when it took the link back

IDs: flips-3
State: fixed
Found by: a model testing flips and the one writer

## How it showed

Plain writes worked, but commits and transactions got `COORDINATOR_LOAD_IN_PROGRESS` for good, and the other cluster's rejoin never ended.

## Cause

Only a standby makes shadows, and a promotion waited to read them.

## Fix

Once a link has stopped mirroring, `LogTail` reads an absent shadow as empty. The link and the topics come from one image, so a shadow that was made
earlier cannot look absent. One without a leader still waits.

## Test

`cases/flips/first_writer_takes_back.py`, which also requires the earlier offsets and the rejoin.

## Cost

None.
