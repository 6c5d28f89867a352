# An interrupted `link create` left an asynchronous link

State: fixed
IDs: platform-6
Found by: a model testing migrations, rehearsals and files

## How it showed

The command was ended while it ran, and repeated. It said "Created.", and `check` passed. A failover without `--accept-loss` then kept 0 of 100 records.

## Cause

The cluster stored each new link as asynchronous, and the command set the mode in a second call. A repeat skipped that call.

## Fix

`CreateLink` carries the policy, and the link is stored with it. The releases are checked afterwards, since only then do the clusters learn them. A cluster of 0.5.0 still needs the second call.

## Test

`cases/links/interrupted_creation.py`.

## Cost

By reading, not measured: `CreateLink` has one more field, which 0.5.0 ignores. Nothing is slower.
