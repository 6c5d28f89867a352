# A group with a slash defeated every cut-over from ZooKeeper

IDs: 0.5.0 field-7
State: fixed
Found by: a model testing migrations

## How it showed

Writes stopped, for the whole timeout on Kafka 2.8. The cut-over then failed without naming the group.

## Cause

ZooKeeper's authorizer makes a resource's name a node of a path.

## Fix

A source without a KRaft quorum is refused before the fence if a group's name cannot be such a node. With `--producers-stopped` that group is left unfenced. A trial ACL was not used: on the real name it closes an open group, and with a slash it may leave a node behind.

## Test

`cases/migration/group_that_zookeeper_cannot_fence.py`.
