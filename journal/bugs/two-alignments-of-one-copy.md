# Two alignments could hold one copy at once

IDs: a lead of history
State: fixed
Found by: a model checking its record of clients' requests against release 0.5.0

## How it showed

In 1 of 45 rejoins the standby copied two partitions to the writer's end, then quarantined and truncated their last markers, and copied them again. It was not repeated.

## Cause

By reading: when a batch's step failed, all its copies were postponed, also those that had left it and been claimed again. A third alignment then ran beside the second. One attached the copy, which grew past the end that the other had been told, and that looked like a suffix.

## Fix

A claim is an object, `Copy.Attempt`, and only the current one can attach, postpone or truncate the copy. Keeping each copy until its whole batch has ended would have been simpler, but a sound copy would then wait for another's quarantine.

## Cost

None.

## Test

`CopyTest`. The race was not staged on processes.
