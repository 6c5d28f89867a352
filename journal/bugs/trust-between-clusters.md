# A peer's login is trusted, and a wildcard on transactional IDs is not narrowed

IDs: K33
State: no bug
Found by: a model testing release 0.3.0 by reading its code and journal

## How it showed

By reading. Whoever holds the other cluster's login can choose the standby's records, users and ACLs. A wildcard grant on transactional IDs applies to all of them on both clusters.

## Cause

A mirror stores what its source says, and nothing but that login tells the source from an impostor. A narrower right would still have to carry records, users and grants. A transactional ID belongs to no link, so there is nothing to narrow it to.

## Fix

None. The promises name both: the peer has `ClusterAction`, and ACLs on transactional IDs cross. That a connection outlives its credential is what Kafka documents for `connections.max.reauth.ms=0`; it was not run on stock Kafka.

## Test

`SecurityIT` checks that an application can make none of the peer's calls.

## Cost

None.
