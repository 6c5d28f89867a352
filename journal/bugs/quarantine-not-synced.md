# A power failure after a rejoin destroyed the quarantine

IDs: accounts-7
State: fixed
Found by: a model testing `lost`, reports and replay

## How it showed

2,000 payments were safe on the old writer's disk. It rejoined and lost power, and none could be put back. In one run the index and the rejoin's report went too.

## Cause

The suffix was truncated once its copy was replicated, in one region's memory.

## Fix

Both of Twinlog's topics have `flush.messages=1`, which the driver also adds to existing ones. Held files and their folder are synced. A piece is checked against its
range when it is read or purged, since a lost piece's offset is used again.

## Test

`cases/replay/quarantine_power_loss.py`. The sandbox learns what is synced from Kafka's checkpoint, so the case has that written often. No test covers the held files,
which the sandbox's loss of power does not touch.

## Cost

A failover's `cut` step in ms, with two brokers a side, both releases at once on a heavily loaded machine with a virtual disk. The noise is as large as any cost, and
a slower disk will show more.

| Cut off | 0.3.0 | Now |
|---|---|---|
| 2 KB in each of 300 partitions | 3,503 and 2,738 | 3,281 and 2,858 |
| 20 MB in each of 4 | 644 and 546 | 1,038 and 474 |
