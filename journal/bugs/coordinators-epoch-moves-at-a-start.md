# A start moved an epoch's beginning in a coordinator's log

IDs: 0.5.0 K89
State: fixed
Found by: a model running the drill `power-loss` on release 0.5.0, with seed 8008

## How it showed

One replica of `__transaction_state` had an epoch filed at offset 378, where its log had ended after a loss of power. Its records said 167.

## Cause

A starting broker replays metadata in which it still leads. If its log has lost all of that epoch, Kafka files it at the log's end. The next batch that it then copies is of the epoch before, and displaces both entries.
Linked topics were kept from that, but the coordinators' logs were not. A first guess, that any such start moves the leader's own epoch, did not show in two runs.

## Fix

They are too, while the cluster has a link.

## Cost

None.

## Test

`logs/coordinators_epochs.py`.
