# A Flink job that reads a linked topic writes its input again after a failover

IDs: cli3-5 (b), 0.5.0 K16
State: open after a lossy failover
Found by: a model testing clients and connectors

## How it showed

Flink 2.2.1 restored itself 2 s after a failover that lost records, and wrote about 4,000 results twice, from the first on. The manual's replay then added some 1,550 results of lost inputs. Switchovers were exact.

## Cause

A checkpoint holds the source's offsets without their epochs. They lie past the cut, so they are out of range, and the source's `earliest` applies. Had the log grown past them, it would skip.

## Fix

None was built. The fetch is that of any reader that has sought to a stored offset, so this is [the fault of `assign()`](own-positions.md) without even an epoch to go by. The guarantees leave such offsets out.
The manual's steps for Flink did not say so, and now do. Its advice, to stop the job first and choose its offsets, was not run.

## Test

None with Flink, which the build lacks. `cases/groups/own_positions.py` is expected to fail for a reader that starts from such an offset.
