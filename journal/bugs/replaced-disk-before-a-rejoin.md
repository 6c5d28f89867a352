# A replay wrote half of each transaction after the old writer got a new disk

IDs: none
State: fixed
Found by: a model testing 0.3.1

## How it showed

With one of two disks replaced, `lost` said complete with 5 records of 10, and the replay committed five debits and no credit.

## Cause

A new directory was no sign of loss, and the partition's cut was 0, so its empty log was not short.

## Fix

Each start writes one ID and the number of disks to all of them, and the next start must find that whole. [The rule](../complete-only-on-proof.md) has the rest.

## Test

`cases/replay/replaced_disk.py`, `DisksTest` and `CustodyTest`.

## Cost

One broker's new disk makes `lost` incomplete, though other replicas may have had everything.
