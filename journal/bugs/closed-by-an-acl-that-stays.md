# A topic that only staying ACLs closed was open on the standby

IDs: op2-1, bperm-1, bperm-3, 0.5.0 K161
State: fixed
Found by: a model testing the operator's tools

## How it showed

With `allow.everyone.if.no.acl.found=true`, a linked topic had a grant for an excluded auditor, and one for alice. Once hers was revoked, everybody could read the standby's copy, and `check` passed.

## Cause

Kafka closes a name that has any ACL. The standby never learnt of those that do not cross.

## Fix

Beside each such ACL the writer adds a denial for a user that does not exist, and denials cross (`Placeholders`).

At first it did so for wildcards and prefixes of transactional IDs too. Nothing narrows those, so a model testing the fix saw the standby's own producers die (bperm-1). They now get none.
Nor does an ACL that reaches a link which the other cluster writes: its placeholder closed that link's topics on their writer, and stopped their mirroring (bperm-3).

Two other ways were thought through, and not built. A failing `check` would have left the topic open. A list of closed names for the standby's authorizer would have ended with the link, or with the agent.

For the two that get none, `check` now fails (`standby-opens`). The writer offers the placeholders that it withholds, which name no principal, and the standby names those
whose names no ACL of its own closes. In the other direction `standby-closes` names a wildcard on transactional IDs, on a cluster that writes no link (`standby_closes_transactional_ids.py`). Any other ACL on them may be for the standby's own applications, so it is named only if the writer's coordinators have such an ID (`UsedIds`).

## Test

`cases/permissions/wide_grants_and_own_topics.py`, and `PlaceholdersTest`, which also shows the two that get none.

That case used to ask that `check` pass while only the writer had an ACL on a prefix of transactional IDs. It now asks that it fail until the standby has one too.

## Cost

With that setting, Twinlog adds ACLs, and never removes them. One takes two polls to cross, about half a second.
