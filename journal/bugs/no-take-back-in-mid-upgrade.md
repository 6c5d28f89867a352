# No handover is taken back by itself while a node runs 0.3.0

IDs: bflips-3
State: open
Found by: a model testing the fixes of the flips

## How it showed

With the witness still on 0.3.0, a switchover's new writer was killed at the handover. Nobody wrote 45 s later. A pair that is all on 0.3.0 takes the link back in 10 s.

## Cause

The [safe take-back](seal-on-a-stale-look.md) needs grantors that can hold and seal on a condition, and 0.3.0 cannot.

## Fix

None. Sealing without the hold lost acknowledged records in the simulation, and a pause is the lesser harm. `status` at first told the operator to wait. It now
shows `no-writer` and advises the failover, which needs no vouching.

## Test

`UnattendedTest.inMidUpgradeAHandoverIsTakenBackOnlyByTheOperator` shows it, and fails once it is mended.
