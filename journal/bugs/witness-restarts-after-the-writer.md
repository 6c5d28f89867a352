# No lossless failover if the witness restarts after the writer's death

State: open
IDs: 0.5.0 K75
Found by: a model reading the project's records

## How it showed

The failover needs `--vouch-peer-dead` and `--accept-loss`, though the standby has everything. After a restart of the whole standby it needs the second. None starts by itself.

## Cause

The witness [keeps nothing on disk](../pinning-the-witness.md), so nobody knows whether the writer had a degraded lease. A standby that restarts as a whole may be a backup.

## Fix

None was tried. The refusal is right by what is known. It would take a witness whose disk can be told from an old one.

## Test

`cases/flips/witness_restarts_after_the_writer.py` is an expected failure.
