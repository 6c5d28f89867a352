# A lost link stopped the share groups of unlinked topics

IDs: a lead on `ShareFence`
State: fixed
Found by: a model reading the code for the causes of other bugs

## How it showed

On a deposed writer of some topics and all groups, a share consumer of an unlinked topic got nothing.

## Cause

Its heartbeats and fetches were fenced by its group's name.

## Fix

A heartbeat goes by what the group subscribes to, as [other groups'](../one-owner.md) do. A fetch or acknowledgement goes by the topics of its session (`UnlinkedSessions`).
An operator's change of such a group's offsets still waits for the rejoin.

## Test

`cases/producers/unlinked_beside_a_lost_link.py`.

## Cost

Up to 100,000 remembered sessions a broker.
