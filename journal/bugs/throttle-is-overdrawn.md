# A synchronous link overdraws its throttle

State: open
Found by: a whole run of the suite, once `groups/own_groups.py` ran on a default link

## How it showed

A topic of 10 MB was added under `--throttle 50000`. It had caught up 2 s later, and not after 200. Staged alone, 8.3 MB crossed in about 12 s. On an asynchronous link the same case finds its copy unfinished.

## Cause

Not traced. By reading, a synchronous link keeps many fetches in flight, each for 1 MB or more, and the throttle parks a copy only once their answers have come.

## Fix

None was tried. A copy that is behind could ask for no more than the throttle has left.

## Test

`cases/links/throttle_is_overdrawn.py` is an expected failure.
