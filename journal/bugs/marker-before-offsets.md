# A frozen coordinator took a marker before the transaction's offsets

IDs: K10
State: fixed
Found by: a model testing consumers and groups

## How it showed

The output of a transaction that crossed a switchover was visible, and a stable fetch of its offset timed out.

## Cause

The coordinator had heard neither of the switchover nor of the offsets, so the marker ended nothing.

## Fix

As in [the refused work](../open-offsets.md), a standby asks its controller before it writes a marker that ends none of its own offsets.
That work's test, and the script that showed the bug, both ran out of time: a switchover now tries its cuts on every live broker first. So the coordinator now falls deaf only at the handover.

## Test

`GroupRacesIT.aCoordinatorThatMissedASwitchoverTakesNoMarkerBeforeItsOffsets`.

## Cost

Such a marker waits for one call.
