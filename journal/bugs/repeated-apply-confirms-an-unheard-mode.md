# A repeated `link apply` confirmed a mode that the standby had not heard

IDs: runbook-2
State: fixed
Found by: a model testing the operator's commands

## How it showed

Behind a cut line, `link apply` of `mode: sync` failed. Repeated, it said "Nothing to change" and succeeded. A failover without `--accept-loss` then lost 50 of 50 acknowledged records.

## Cause

[The fix for `link alter`](mode-unheard-by-the-standby.md) waits for the standby in the call that stores the setting. `link apply` made no call for a link that matched its file.

## Fix

On the writer it now sends such a link's settings too, last. They change nothing, and meet the same wait. A standby whose link matches the file has heard already.

## Test

`cases/links/never_means_never.py`, for the mode and for principals.

## Cost

Two more calls for each unchanged link, which need the right to alter it. By reading, an unchanged file also fails while the standby is away, if any change is unheard or the writer's driver has restarted since. The dry run does not.
