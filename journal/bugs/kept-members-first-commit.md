# A group's first commit outlived its results

IDs: none; an open fault of the refused 0.4.0
State: fixed
Found by: a model testing running clients

## How it showed

A pipeline had no commit on the standby, so the failover kept its members. Its next commit was stored, and 20 to 30 of 100 inputs had no result.

## Cause

Only a commit past the cut was doubted.

## Fix

The failover notes the partitions of the members that it keeps. Their first commit of anything dismisses the group, which is then led back like any other. That works under every group protocol.
The first version spared a commit that did not pass the group's noted start. That is wrong for a group that began at `earliest` on a backlog, and was found by reading it again.

## Test

`cases/groups/busy_pipelines.py`.

## Cost

Such a group reads again from its beginning, once, however late its first commit comes.
