# `link delete` on a level standby aborted confirmed commits

IDs: tools-1
State: fixed
Found by: a model testing the operator's tools of release 0.5.0

## How it showed

The writer died for good, and the operator ran `link delete --vouch-peer-dead` on the standby, as the manual said. Confirmed commits were aborted in the only copy, 1 and 4 in two runs. No report named them.

## Cause

A deletion makes a lossy failover's cut, at the recovery point, and asked for no verdict.

## Fix

A level standby refuses if its writer is silent or has lost the link, and names `failover`. A lossless cut needs the coordinators to take over, which is a failover. `--accept-loss` deletes all the same.

## Cost

A script that did this must fail over first, or add the flag.

## Test

`links/deletion_spoils_no_copy.py`.
