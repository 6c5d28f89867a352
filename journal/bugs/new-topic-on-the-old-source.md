# `migrate status` missed records in a new topic of the source

IDs: 0.5.0 field-8
State: fixed
Found by: a model testing migrations

## How it showed

After the cut-over of `orders.*`, a producer made and wrote the next day's topic on the source. The status exited with 0.

## Cause

Only the copied topics were watched, by their old IDs.

## Fix

Every topic that the pattern covers is watched, and one that is new or made anew is listed under `grown`.

## Test

`cases/migration/reports_are_true.py`.
