# `lost` was complete after a power failure that left every log at its cut

IDs: K6, K13, K14
State: fixed
Found by: a model testing the whole system in drills

## How it showed

Acknowledged records were in no report, and a replay could commit half of a version 1 transaction.

## Cause

The only sign of a power failure was a log shorter than its cut.

## Fix

Each log directory keeps the kernel's boot ID. A writer's broker that starts uncleanly under another remembers that until its standby is back. If a rejoin comes
first, it records `unsynced`. `lost` is then incomplete, and no version 1 transaction is replayed. The records themselves cannot be had.

The sandbox's `power-loss` changes the stored ID. No real machine was rebooted.

## Test

`cases/replay/unseen_power_loss.py`, which also runs K14's case: an abort whose marker was lost is exported as `open`, on 0.3.0 too.

## Cost

Two small files in each log directory. One broker's reboot during the outage is enough to make `lost` incomplete, though other replicas may have had everything.
So is a first start of this release after a crash of an earlier one.
