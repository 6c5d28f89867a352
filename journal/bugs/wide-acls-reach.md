# A wide ACL applied to the wrong names

IDs: field-2, field-3, field-7, field-8, field-10, field-15, K78, 0.5.0 K70
State: fixed
Found by: a model testing permissions and following listeners

## How it showed

A prefixed denial lapsed, and a prefixed grant ended, when a topic left the link. Lifting a wide denial on the writer opened the standby's own topics. A wildcard grant widened at `link delete`, opened `__consumer_offsets`, and under `allow.everyone.if.no.acl.found` closed the standby's own topics.

## Cause

One flag, `imported`, narrowed an ACL to the links' present patterns. A wide ACL has a linked half and a local half, and the flag could hold only one fact.

## Fix

`Reach` decides by the last era in which a name was linked. The controller stores a link's former settings as a departure, and keeps a lifted denial for unlinked names. After the last link the narrowing stays, and so does `twinlog.version` while a grant would widen without the agent.

Two things were not as foreseen. Kafka refuses a producer ID to any user with a wildcard denial, so what is left of a lifted one would have killed idempotent producers after a flip; such a user now gets an ID, and each write is still judged. And leaving Kafka's internal topics out of every link would have locked lag monitors out after a flip, so they count as linked where the link has all groups.

The refused 0.4.0 refused `link delete` unless `--widen-grants` was given. Keeping the narrowing needs no flag.

Without the agent a grant on `*` read Twinlog's topics, if the operator had not deleted them (0.5.0 K70). A cluster that enforces ACLs and has such a topic but no link now denies everyone Read on the prefix `__twinlog` (`OwnTopicsDenial`).
The first form waited for such a grant, and so missed one that was made after the removal.

**Left:** under `allow.everyone.if.no.acl.found` the denial still waits for such a grant, so without one the topics are as open as any other name. `OwnTopicsDenialTest` expects that.
There it would be the names' first ACL, and keep the operator from deleting the topics. A grant beside it would outlast a change of that setting, and let anyone delete the quarantine.

## Test

`ReachTest`; `cases/permissions/wide_acls.py` and `wide_grants_and_own_topics.py`, which on 0.3.0 fail with eight and two wrong verdicts. The first checks that the feature level stays; it starts no plain node.
`quarantine_without_the_agent.py` does, and without the denial reads the quarantine. `by-hand/grant_after_the_removal.py` has the later grant.

## Cost

New fields in a stamp, and the attachment `departures`, from protocol 4. A lifted denial stays listed on a cluster that has unlinked names under it. An operator must delete or repeat a narrowed grant before removing the agent.
