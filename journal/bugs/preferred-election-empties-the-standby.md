# A preferred election on the writer made the standby drop the only copy

IDs: core-1
State: fixed
Found by: a model testing the core of release 0.5.0

## How it showed

A partition's last replica came back on a new disk, and Kafka left it without a leader. The operator ordered a preferred election. Within 20 s the standby had 0 of 200 acknowledged records, and had dropped a group's offset.

## Cause

The controller noted every ordered election outside the ISR and ELR as `CHOSEN`. A comment assumed that Kafka has always elected the last known leader by itself. It has not if it unfenced the broker before hearing of its new directory, and a preferred election then picks that replica.

## Fix

Only an order of type `UNCLEAN` is noted. The hook that refuses such orders without a lease already saw the type.

Two more ways took a word for one loss as a word for another. An ordered unclean election replaced an earlier `SHORT`. And turning on `unclean.leader.election.enable` gave up every closed log of the topic, with no election.
Neither does now. A closed log opens by the standby's comparison or by `link accept-restore`; a merely doubted one also by an ordered unclean election.

## Cost

Where a log was closed already, the operator must also run `link accept-restore`.

## Test

`logs/preferred_election.py`, which fails on 0.5.0 with 0 of 200 records. It also turns the setting on afterwards.

Two more such ways were [mended later](one-word-for-two-losses.md).
