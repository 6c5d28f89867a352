# A degraded writer's loss of power can give its last transactions the outcome of the next

IDs: seams-2
State: open
Found by: a model testing the seams between this release's fixes

## How it showed

In two of two losses of power of a degraded writer under load, transactions of the last one or two seconds went wrong, in both versions. Aborted records were shown, and commits were torn. The history had them as `unproven`.
No version 1 transaction that had ended earlier was torn.

## Cause

Kafka confirms a commit or an abort before its markers are written, and syncs nothing. A partition keeps the records, while the coordinator's log loses the adding and the decision, and nothing had crossed.
So [no proof is left](../lost-markers.md#left), and the producer's next transaction there takes the records in. Stock Kafka should do the same; that was not run.

## Fix

None was attempted: it was found too late to test one for this release. [Syncing markers](marker-lost-with-the-power.md) does not reach a transaction whose markers are yet to be written.
The cure to try is to sync the coordinator's log too, before a degraded link answers a commit or an abort.

## Test

`by-hand/adding_lost_with_the_power.py` is the expected failure, with the abort of version 1.
