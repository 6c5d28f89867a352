# A case lost a synced reset, and its group resumed at the commit before

IDs: ci-resets
State: fixed; the fault was the case's
Found by: CI, on a slow machine

## How it showed

`logs/resets_and_power.py` found a group at 100 that had been reset to 20, on a standby that syncs each write.

## Cause

`sandbox power-loss` knows what is synced only from Kafka's checkpoint file. The case killed the standby within half a second of the reset, and in two runs of five the checkpoint did not cover it yet.
The sandbox then tore that batch of the shadow, with a chance of one half. No real loss of power takes a synced batch.

Two staged runs told this from a fault of the product. Each reset four groups, killed the standby as soon as it showed the last reset, and tore chosen batches:

| Torn | The group resumed at |
|---|---|
| Nothing, or only the coordinator's copy | 20 |
| The shadow's batch, or both | 100 |

One look was misleading: `files.batches` also yields a batch that is torn within its last value, so a failed run seemed to have lost nothing.

A standby that does not sync can lose a reset in this way, like any other commit of its last seconds. The failover is then not called lossless.

## Fix

Cases whose brokers sync each write now kill them and change the boot ID, and cut nothing at random (`support/syncing.py`).
That alone would have passed a shadow that never syncs, as a second reader saw. So `resets_and_power.py` first demands that a checkpoint covers the shadows.
`replay/unseen_power_loss.py` and `by-hand/power_loss_then_backlog.py` had the same race. The other cases wait for a checkpoint, or rest on one that Twinlog writes with its sync.

## Test

Those three cases, with their demands unchanged.
