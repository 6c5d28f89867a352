# Under a client quota a replay could not finish, and SIGTERM was slow

IDs: ops-8
State: open
Found by: a model testing the operator's tools

## How it showed

At 200 KB/s three replays of 12 MB all failed, and blamed `--writer`. At 1 MB/s a SIGTERM took up to 10 s to end the transaction.

## Cause

Each transaction queued 4 MB at once and had about 10 s. The signal waited for the flush.

## Fix

At most 256 KB are on their way, and a transaction takes no more records after 2 s. One lost transaction is still written whole, so a very large one can still time
out under a quota.

That was not enough. At 200 KB/s the case passed once, on a loaded machine, and then failed with the same error on an idle one. The cause was not traced;
one throttle may outlast the transaction. The SIGTERM case was not run again.

## Test

`cases/replay/replay_under_quota.py`, as an expected failure that is a race.

## Cost

At most 256 KB a round trip.
