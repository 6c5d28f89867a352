# A revocation that changed nothing did not count

IDs: field-1, field-12, field-13
State: fixed
Found by: a model testing permissions and following listeners

## How it showed

A denial repeated on the second cluster was listed and did not apply there. The old writer's return undid a repeated denial and the deletion of a grant that had not crossed. A denial that only the standby had could be neither seen in `check` nor deleted.

## Cause

The guard reviewed the records that Kafka plans, and Kafka plans none for an ACL that exists or a filter that matches nothing.

## Fix

The guard also gets the command. A repeated denial is stamped and becomes local. A deletion's filter is stored as a `Revocation`, which the controller applies to arriving grants, until a merge that asked for all that the peer had committed finds nothing more to widen. The writer's deletion of an absent denial is stamped, and `check` blocks on `standby-denies`.

A filter alone would also have revoked a grant made in knowledge of the revocation, within one poll. So it applies only where the deletion left no stamp.

Repeated quotas and group settings still leave no stamp. They are no revocations.

## Test

`cases/permissions/later_revocations.py`, `what_does_not_cross.py` and `wide_acls.py`; each fails on 0.3.0.

## Cost

Each deletion of ACLs stores a note and costs the peer's controller one empty commit. A grant made on the other cluster before it has heard of a matching deletion is revoked too.
