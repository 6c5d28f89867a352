# One of 8,000 revoked grants stayed on the standby for good

IDs: 0.5.0 rerun-1
State: fixed
Found by: a model running older cases again

## How it showed

One request deleted 8,000 ACLs. In 6 of 8 runs the standby kept one, and `check` passed.

## Cause

With its notes the request had over 10,000 records, so Twinlog let Kafka split it. A stamp ended one batch and its removal began the next. The standby took the stamp with the old value, and equal stamps were not compared again.

## Fix

A request and its notes are always one batch. The 10,000 records are only the controller's own guard, which is raised for that one append. The log limits bytes, so a request of over 6 MiB is refused.

| Option, by reading | Why not |
|---|---|
| Refuse over 4,000 ACLs | Stock Kafka takes 10,000 |
| Put the change before its stamp | A controller's crash still parts them |
| A metadata transaction | The controller replays its end before its start is committed. If it resigns in between, it later meets an end or abort without a transaction, which is fatal |

For what 0.5.0 left, equal stamps with different values now go to the cluster that made the last change. The first plan was to let the revocation win. That would have brought a deleted denial back to the writer, and mends no quota.
A grant that a switchover on 0.5.0 has already given back to both clusters looks like any other.

## Test

`cases/permissions/mass_revocation.py` reads the batches from the metadata log; on 0.5.0 they have 10,000 and 8,000 records. `MergeTest` has the mending.

## Cost

A request whose names are long enough to pass 6 MiB must be sent in parts.
