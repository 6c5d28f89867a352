# A purge by generation took that generation of every link

IDs: op5-8
State: fixed
Found by: a model testing the operator's tools

## How it showed

Two links had each failed over into generation 4. `quarantine purge --generation 4` purged the ranges of both.

## Cause

Each link counts its own generations, and the selection compared only the number.

## Fix

Such a purge is refused until `--link`, `--topic` or `--id` says which is meant.

## Test

`SelectionTest`, in the command line's module.

## Cost

None.
