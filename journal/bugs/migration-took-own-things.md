# A migration erased the destination's own commits, removed its ACLs, and closed its transactional ID

IDs: secure-1, secure-2, secure-3, guards-5
State: fixed
Found by: a model testing migrations and security

## How it showed

- A group that only the destination had committed on a copy. Two seconds later the offset was gone, and it skipped 50 of 50 records.
- An operator made ACLs on the destination, and deleted them on the source. They vanished on both.
- The source's ACL on a transactional ID locked out the destination's producer of that name.

## Cause

Whatever the source lacked counted as deleted there. Kafka stores nothing for an ACL that exists, so the operator's kept the migration's ID. Every single transactional ID counted as the migration's.

## Fix

- The driver deletes offsets only of groups that it has copied (`CopiedOffsets`), and stores a digest of each for the next driver (`CopiedGroups`). Going by single offsets kept those that the source deleted while the driver changed, and the group skipped records. Refusing such commits would have broken applications that check a copy.
- The controller notes each ACL that a client repeats (`AdoptedAcls`). A new ID would have lifted it for a moment.
- An ACL on an ID that this cluster's coordinators have does not cross, and is named. The two producers could not share a cluster anyway.

## Test

`cases/migration/own_things_stay.py`, which fails in all three ways without the fixes. It also deletes a group while the driver is down.

## Cost

About 20 bytes of metadata for each copied group, until the migration is forgotten. A group that both clusters have follows the source.
