# A rejoin reported a power failure after a deposed writer took the link back

IDs: op5-6
State: fixed
Found by: a model testing the operator's tools

## How it showed

A deposed writer failed over on the operator's word, without a rejoin. The other cluster then rejoined with whole disks. `lost` said that it had lost the end of its logs, and no version 1 transaction could be replayed.

## Cause

Its logs were compared with the new cuts, below which the deposed writer has records that never crossed.

## Fix

Where the writer's log has nothing of the rejoining cluster's generation, that cluster's own cut counts if it is lower (`OldWriters.cut`).

A topic or partition that the deposed writer made behind the first cut has no such cut. Neither has one that joined the link later, and that one can be short. The stamp tells them apart: if the other cluster never
raised it in this one's generation, it has copied nothing from here (`OldWriters.neverHad`).

## Test

`cases/replay/false_power_loss.py`.

## Cost

None.
