# A replay wrote half of a transaction that an earlier loss of power had torn

IDs: none
State: fixed
Found by: a model testing the replay; staged again from a hint

## How it showed

The whole writer lost power, and with it one half of a version 1 transaction. It came back, and died while the other half still waited in a backlog. The replay wrote that half, with exit status 0.

## Cause

A broker forgot its loss of power as soon as the standby was back, although what it had written before had yet to cross.

## Fix

It now remembers until the standby keeps all that was written before the broker's start (`Reboots.hasCaughtUp`).

A torn transaction that does cross is as torn on the standby as on the writer.

## Test

`by-hand/power_loss_then_backlog.py`.

## Cost

After a failover in that time, `lost` is incomplete and no version 1 transaction is replayed. Until then such a broker asks the standby once a second.
