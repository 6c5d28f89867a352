# A tool that managed the standby deleted users in production

IDs: 0.5.0 K69
State: fixed
Found by: a model running Strimzi's operators against a standby

## How it showed

The User Operator deleted a login and ACLs that it had no resource for, and that crossed to the writer. The Topic Operator's refused deletion went through 15 s after a switchover. `check` said READY.

## Cause

Revocations cross both ways, so that one can be made while the writer is away. Nothing remembered a refusal.

## Fix

A cluster that writes no covering link refuses to delete a user or grant while the writer answers (`StandbyDeletions`). Denials stay free, and are the way on that each refusal names.

| Option, by reasoning | Why not |
|---|---|
| Refuse named principals | A default list misses every other tool |
| Go by when the writer was last heard | A revocation in the first seconds of a cut line would be refused, and then stay refused |
| Forget refusals | The tool's retry would succeed at the first cut line, and cross later |
| Keep refusals in memory | A controller's restart during the outage would forget them |

So the controller has the broker forward the request again until the driver's word is later than the request (`WriterPresence`), and stores each refusal (`RefusedChanges`).
The same notes give `refused-changes`. The driver also tells the controller what only the standby has, since `access-differs` advises deleting that there.

At first a deletion was taken once the writer was silent. But a tool that first asks then cannot be told from an operator, and its deletion crossed into production. So a standby now refuses then too. Only an old writer that has yet to rejoin still takes one.

## Test

`cases/permissions/standby_prunes_users.py`, which fails on 0.3.1 at the first deletion, and `WriterPresenceTest`.

## Cost

A first refusal takes about half a second, and a deletion just after the line is cut 2 s. The broker's other forwarded requests may wait behind it.
Behind a cut line, a standby locks a user out only by a denial, which does not stop its login. That withdraws 0.5.0's promise that a deletion applies there after 2 s of silence:
the promise and this bug were the same behaviour. To remove a password then, delete it on the writer, or fail over first.
