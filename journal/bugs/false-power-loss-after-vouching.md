# A rejoin reported a power failure after a deposed writer took the link back

IDs: op5-6
State: fixed; open for a partition that the rejoining cluster never had
Found by: a model testing the operator's tools

## How it showed

A deposed writer failed over on the operator's word, without a rejoin. The other cluster then rejoined with whole disks. `lost` said that it had lost the end of its logs, and no version 1 transaction could be replayed.

## Cause

Its logs were compared with the new cuts, below which the deposed writer has records that never crossed.

## Fix

Where the writer's log has nothing of the rejoining cluster's generation, that cluster's own cut counts if it is lower (`OldWriters.cut`).

By reading, a topic or partition that the deposed writer made behind the first cut still counts as lost, since it has no such cut. Neither has one that joined the link later, and that one can be short.

## Test

`by-hand/false_power_loss.py`.

## Cost

None.
