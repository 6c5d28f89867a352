# Permissions are merged by their stamps (partly not in the product)

What is headed 0.4.0 is about that shelved release (be8603d1). The product has only the parts of it that an entry in [bugs/](bugs) says were carried over.

## The problem

Up to 0.2.1 the standby compared its permissions with the writer's, and kept a ledger of those that it might change. Staged on real processes:

| Steps | Got | Why |
|---|---|---|
| Links both ways; change a password on the cluster that had imported it | The old password came back | An imported entry was not offered, so its change was not news |
| A user on both clusters before the link is deleted on the writer; switch over | It logs in on both | Its salts differed, so it never entered the ledger |
| Link `.*-prod`, allow `*`, deny the prefix `pii-` | The standby served `pii-prod` | One sample name decided whether a prefix concerned the link |
| One new ACL among 50,000 | 649 KB stored | The ledger was one value |

The first two share a cause: comparing two states cannot tell "deleted there" from "made here".

## Options

| Option | Verdict |
|---|---|
| One owner for each entry, and refuse changes elsewhere | A revocation must work with the owner dead, so the other side needs a record of it anyway. Not built |
| An outbox of changes, emptied once they have crossed | Smallest, but a region restored from a backup has the deleted user and nobody remembers why it should not. Not built |
| Let the driver notice changes in its metadata | Loses those made while the driver changes. Not built |
| The controller stamps each change in its own batch; both clusters merge | Chosen |

A stamp is a version vector of two clusters. Plain "last writer wins" would let a password set on one side of a cut line revive a user that the
other side had deleted a second earlier, and would make a revocation depend on two clocks. The components are wall times rather than counters, since a restored
cluster would repeat a counter, and its new revocation would look old.

The stamps are settings of a second absent broker. The links' own resource is copied whole several times a second, for recovery points.

The guard reviews the records that any operation of the controller plans, rather than a list of requests. So a new request that writes an ACL is fenced and stamped too.

One more ACL beside 50,000 stores one note on the standby, counted in its controller's log, and the permissions' own call carries only that entry. Two costs remain: both drivers
read all their permissions once for each change, in memory, and the writer's catalog of topics is sent again, as before. At a load average above 100 on 32 cores and a 40 ms round trip,
such an ACL was listed on the standby after 0.7 to 1.1 s (three tries).

A secured pair was upgraded from 0.2.1 one cluster at a time, with a switchover in between. At each stage a user and an ACL were made, changed and revoked, and all of it crossed. That run
showed revocations as pending for as long as the standby ran 0.2.1, which cannot confirm them; they are now left out.

## A grant must not grow

A wildcard that crosses would open whatever the standby has or creates outside the link.

| Option | Verdict |
|---|---|
| Hold it back while the standby has such a topic (0.2.1) | Misses later topics and all groups, and locks the applications out after a flip |
| Turn it into one ACL for each linked topic | Groups and future topics cannot be listed |
| Refuse the standby's new topic | Makes a partial link useless beside any wildcard |
| Have the authorizer skip an imported ACL outside the links | Chosen: two small hooks, and one set look-up for an ACL that has already matched |

With that, erring towards crossing is harmless, so a prefix crosses unless it provably cannot match.

## Users that both clusters had

Salts make equal passwords look different, so the old warning fired for every provisioned user and could not block. Yet with really different passwords `check`
passed and the applications were locked out. The writer's credential now replaces the standby's.

## A login that comes before its user

An application that started right after its user was made could dial the standby within the poll, and be refused for good. Holding the login there would block
one of Kafka's network threads, and holding the answer in the controller would block all that a broker forwards. So the broker holds its answer until the other cluster has
merged. ACLs are not held: tools create thousands of them one by one.

This is not the [unexplained refusal](authorization.md#an-unexplained-login-failure) of an unchanged credential, whose cause is still not known. It was staged again, with 16,333 new logins
at both clusters through 18 switchovers, at a load average of 130 to 280: none was refused.

# The controller's share in the lease

An isolated old writer acknowledged new, grown and deleted topics, and on a restart elected a stale replica, which destroyed the suffix. The controller held no lease.

| Option | Verdict |
|---|---|
| Fence these requests on the broker that forwards them | Misses clients of the controller's listener, automatic creation and automatic elections |
| The controller asks the witness | It would need the peers' credentials and routes; it dials nobody today |
| Brokers pass on the time that is left | Chosen |

"Three seconds left" may arrive late. So a broker counts from a reading of the controller's clock that it already had, and delay only shortens the share.
A controller that has just become active, or a link that has just opened, has no share for a moment. For five seconds it answers `NOT_CONTROLLER`, which makes Kafka's
own forwarding try again, and only then refuses. An unclean election that was withheld runs with the next lease, since Kafka's own retry comes after five minutes.

## One change costs one change (0.4.0)

One ACL stored one note, but both drivers hashed and matched every permission again, and the writer resent its catalog of topics, whose digest held the permissions' revision.
The revision now travels beside the catalog. Each step (reading the image, offering, merging) works only on the entries that differ from its last input.

Finding those is still a pass over a map, comparing references. Kafka's own deltas would avoid it, but must be collected on every broker in case it becomes the driver, and
Kafka itself copies all ACLs for each change. The gain was not timed.

## Grants that widen with the last link (0.4.0)

A wildcard that has crossed is narrowed only while there is a link. Keeping the narrowing for good would leave a cluster without links that is not plain Kafka, and the agent's removal would widen it anyway.
Deleting such grants would lock out the applications of a cluster that had become the writer. So `link delete` names them and refuses.
