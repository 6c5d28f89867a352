# A switchover whose new driver loses its disk drops the members of consumer groups

State: open
Found by: a model's [independent check](../independent-check-0.5.md) of a5c4d383

## How it showed

The drill's `members-keep-place`, 45 times, in `chaos-small` with seed 6010 and `--mode sync`, on a machine with a load of about 230. The link was degraded. The new writer's driver was killed at the cut of
the first switchover, and came back with an old disk. Members of at least three groups on the consumer protocol then joined again, and read records twice. No other rule broke, so nothing was lost or skipped, and no
group went below its commit.

## Cause

Not traced. Broker 203 loaded one such group with its member 6 s before the link opened. It loaded it again 4 s after, as a classic group with no members. So a second settling of that coordinator
may keep the offsets and drop the group. Nothing shows whether the link's mode matters.

## Fix

None yet.

## Test

Only the drill, once. The seed was not run again.
