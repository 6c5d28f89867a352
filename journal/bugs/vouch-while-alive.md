# The operator's word passed while the other cluster answered

IDs: none; item 7 of the causes of the flips' bugs
State: fixed
Found by: a model reading the code of the flips

## How it showed

With the writer's driver silent and its other brokers serving, a vouched `link delete` went ahead. A failover was still refused if the standby had just renewed the lease.

## Cause

The test for a live cluster was a call that only its driver serves.

## Fix

`Contacts.askUnlessDead` also greets the cluster, which any broker answers. A vouched failover, deletion or replacement and `continue-alone` are
refused while one does, and no refusal then advises a failover.

## Test

`cases/flips/vouch_while_alive.py` and `LastResortTest`.

## Cost

Finding a silent region dead takes 4 s, not 2. A cluster that has brokers but no controller must be stopped before it can be vouched dead.
