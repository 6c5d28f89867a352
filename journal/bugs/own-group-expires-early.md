# A rejoin made the offsets of a cluster's own empty group expire

IDs: none
State: fixed
Found by: a model testing groups, as a lead, and one that staged it

## How it showed

A group's last member left long after its last commit. Its cluster then lost a failover and rejoined, and the offset expired at once.

## Cause

The rejoin dismissed the group although it was empty. That leaves a group of no type, whose offsets Kafka expires by the time of their commits.

## Fix

Only a group with members is dismissed. By reading, its old offsets can still expire if Kafka looks before the members have joined again.

## Test

`by-hand/own_group_expires_early.py`, which failed before the fix.

## Cost

None.
