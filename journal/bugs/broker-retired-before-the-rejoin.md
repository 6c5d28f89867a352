# Replacing a broker before the rejoin made `lost` incomplete

IDs: rerun-3
State: fixed
Found by: a model running older cases again on release 0.5.0

## How it showed

The old writer's broker was drained to a new one and retired. `lost` said that the old writer may have lost the end of its logs.

## Cause

The new broker started on new disks in a cluster that held the only copy, and so doubted itself as a wiped one does.

## Fix

Excusing every new broker would have hidden the doubt of the one that it replaces. So a deposed writer stores which brokers hold its logs, and each of them stores whether it can vouch for them.
A later broker on new disks is no suspect. An earlier one that has left without vouching counts as down at the rejoin. By reading, release 0.5.0 forgot such a broker if its replicas had moved to existing ones.

## Cost

One commit for each broker of a deposed writer.

## Test

`replay/broker_retired_before_the_rejoin.py`, after a kill and after a loss of power.
