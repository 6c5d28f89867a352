# Under a client quota a replay could not finish, and SIGTERM was slow

IDs: ops-8
State: fixed
Found by: a model testing the operator's tools

## How it showed

At 200 KB/s three replays of 12 MB all failed, and blamed `--writer`. At 1 MB/s a SIGTERM took up to 10 s to end the transaction.

## Cause

Each transaction queued 4 MB at once and had about 10 s. The signal waited for the flush.

Kafka lets ten seconds' quota through, and then holds up each request for the whole excess so far. So the waits of a transaction add up with the square of
its requests. By that reckoning the sixteen requests of 256 KB wait 11 s at 200 KB/s, which is why the first attempt, a window of that size, still failed.

## Fix

At most 64 KB are on their way. A transaction takes no more records after 2 s or once it is throttled, and the replay then rests for ten times that throttle, up to 11 s.
One lost transaction is still written whole. If it alone outlasts the timeout, `transaction.timeout.ms` in the writer's settings now counts.

Starting a new producer with a longer timeout was rejected: it would fence a second replay, and go on without knowing what that had written.

## Test

`cases/replay/replay_under_quota.py`, which also sends SIGTERM. Without the fix its replay stops.

## Cost

At most 64 KB and one lost transaction a round trip, so run a large replay near the writer.
