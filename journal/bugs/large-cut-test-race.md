# LargeCutIT raced with the leader that it kills

IDs: none
State: fixed
Found by: the build

## How it showed

`LargeCutIT` failed once, since the follower's log lacked "Stored the held range". The quarantine was complete.

## Cause

The test's own. It kills the leader once that has truncated, and asks that the follower then stores the range. The driver orders a holder to store every two seconds, the leader first.
On a busy machine the leader can finish before the kill. With the kill delayed by 4 s, the test failed in the same words.

## Fix

The quarantine's partitions move to the broker that the test keeps down until after the kill, so nobody can store before then. No assertion changed. With the same delay it passes.

Lowering the quarantine's `max.message.bytes` was tried first, but Twinlog refuses changes to its own topics' settings.

## Test

`LargeCutIT`.

## Cost

None.
