# Deleting the link let a dismissed group's offsets expire at once

IDs: apps-4
State: fixed
Found by: a model testing applications and frameworks

## How it showed

After a failover and `link delete`, the offset of a quiet partition was gone 28 s after its member had died.

## Cause

The new writer never saw the group with members, so Kafka went by the commit's own time. Only the link's guard held it back.

## Fix

A failover renews the time of each offset. Storing an empty consumer group instead was dropped by reasoning: Kafka would then expire the fresh commits of consumers that use `assign()`.

## Test

`ClampTest`.

## Cost

A failover writes every offset once more.
