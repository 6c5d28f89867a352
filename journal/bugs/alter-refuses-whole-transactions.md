# `link alter` ended the Java producers of an application that it moved whole

IDs: hist3-4
State: fixed
Found by: a model checking its record of clients' requests against the promises

## How it showed

One command added, or dropped, the topics and the group of eight running exactly-once pipelines. Two to five of them died each time of `POLICY_VIOLATION` from `sendOffsetsToTransaction`. No transaction spanned a link.

## Cause

The coordinator compared owners that had been worked out under different settings: earlier in the transaction, or by a group's coordinator that had heard of the change at another time.

## Fix

Offsets are sent and kept by group and topic, and the coordinator finds all owners in one view, also at a commit (`OffsetSource`). A broker of 0.3.0 still names only owners.

## Test

`cases/links/split_transaction.py`.

## Cost

None.
