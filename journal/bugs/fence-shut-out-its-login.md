# The fence shut out the migration's own login

IDs: 0.5.0 field-12
State: fixed
Found by: a model testing migrations

## How it showed

On a source that opens names without ACLs, writes stopped for a second, and the cut-over then could not read a group's offsets.

## Cause

The trial for that setting used a topic, where the login's own wildcard hid it. So groups got a denial without the grant that keeps them open.

## Fix

The trial uses a made-up group as well.

## Test

`cases/migration/from_an_open_cluster.py`.
