# Connections kept the old login after a rotation

IDs: op2-2, bperm-2, op3-6
State: fixed
Found by: a model testing the operator's tools

## How it showed

The clusters were moved to a second login, as the manual says, and the first was deleted with its ACLs. Mirroring stopped for 50 s and for 110 s. Losing the witness then stopped all writes, and a switchover was refused.

## Cause

A connection keeps the login with which it was made. A refusal is an ordinary answer, so the connection went back to its pool, and pings kept it open.

## Fix

Each connection notes the version of its settings and key store. It is given up once a later version has worked at every broker of the other cluster that is up, with the rights to mirror (`Credentials`, `FreshConnections`).

At first any answer counted as proof. A model testing that fix stopped mirroring with a login that lacked its ACLs (bperm-2).

It also missed a secret that changed behind `peer.config.providers`, since it compared the placeholders (op3-6). What each new connection resolves now counts too.

To close connections at the change itself would have stopped mirroring for a mistyped password. To close them at a refusal would have left a pause.

## Test

`cases/permissions/peer_login_rotates.py`, and `ConnectionsTest`.

## Cost

Each change of `peer.*` makes the feeds connect and align again.
