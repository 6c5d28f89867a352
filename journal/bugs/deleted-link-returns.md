# A late creation could bring a deleted link back

IDs: K30
State: fixed
Found by: a model testing release 0.3.0 by reading its code and journal

## How it showed

Only in the simulation, by giving a new controller a copy of the link's first commit after the deletion.

## Cause

The list of deleted links is in one controller's memory.

## Fix

A creation names the controller epoch that was read before it was found to be due, and any other epoch turns it down.

## Test

`LastResortTest`. The simulated controller now forgets its list when it changes.

## Cost

One more read at `link create`.
