# `--all-links --json` dropped the error codes

State: fixed
IDs: auto-3
Found by: a model testing automatic failover and several links

## How it showed

A link's refusal had `error`, but no `code`.

## Cause

Only the message was kept.

## Fix

Each link's failure is printed as a single command's is.

## Test

`cases/flips/all_sites_apart.py`.

## Cost

By reading, not measured: none. A failed link's JSON has more fields.
