# A deletion of ACLs went on revoking later grants after the standby was replaced

IDs: op-1
State: fixed
Found by: a model testing the operator's tools

## How it showed

A user's ACLs were deleted while the standby's region was lost. It was installed again under a new cluster ID and took over, and a new grant made there was gone within 5 s.

## Cause

[The fix for revocations](commands-without-records.md) caused it. A deletion's filter waited for the old cluster ID for ever, and was applied to every cluster's grants.

## Fix

One rule, `Revocation.awaits`, says both whose grants a filter meets and whose merge settles it: its own cluster's, or any cluster's once its own is in no link.

## Test

`cases/permissions/grant_after_a_new_standby.py`, which fails without the fix.

## Cost

A field in a call to the controller.
