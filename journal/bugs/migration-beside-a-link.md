# A migration into a cluster with a link never cut over

IDs: 0.5.0 field-11, 0.5.0 platform-4
State: fixed
Found by: two models testing migrations

## How it showed

With default flags no offset was copied, and the cut-over ended with "This group ID is Twinlog's own".

## Cause

The migration asked for the offsets of every local group, the link's reserved ones too.

## Fix

It leaves those out.

## Test

`cases/migration/beside_a_link.py`.
