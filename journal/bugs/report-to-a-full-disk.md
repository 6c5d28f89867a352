# A report that could not be written exited 0

IDs: op3-7
State: fixed
Found by: a model testing the operator's tools

## How it showed

With standard output on a full disk, `history --json`, `lost --json` and `quarantine list --json` said nothing and exited 0. The manual saves the history so before it deletes the topic.

## Cause

Only the export asked its writer for errors.

## Fix

Every result does (`Output`). The message says that the command has run, since it may have been a flip.

## Test

`OutputTest`, which fails without it.
