# One failed disk blocked the quarantine commands

IDs: op3-5
State: fixed
Found by: a model testing the operator's tools

## How it showed

A broker with a log directory that cannot be listed never stored a held range, even from another disk. It was asked for good, and the commands wait for held ranges.

## Cause

The listing gave up at the first error, and only a holder that was down or lacked the files was passed over.

## Fix

Each disk is listed by itself. A holder that cannot read its files is asked last, and stays a holder.

## Test

`HeldFilesTest`.

## Cost

None.
