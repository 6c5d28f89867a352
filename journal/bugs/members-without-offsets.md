# A member without an offset skipped all that was written before it returned

IDs: K2, clients-3, bgroups-2
State: fixed
Found by: a model testing consumers and groups

## How it showed

With `latest`, members skipped every record of a quiet partition, of an empty one if they were static, and of any if their group had begun within the loss.

## Cause

The failover dismissed them, and the coordinator could only answer "no offset".

## Fix

The design is [that of the refused work](../groups-without-offsets.md): the writer notes where a group began, and after a failover the leader answers that client's "latest" with it. Three things differ:

- A dismissed member's place is kept until its group returns, not just for five minutes.
- A group without a note gets the cut only if a member has come back under an old ID, so a new group starts at the end. Classic librdkafka forgets its ID when its session runs out, and counts as returning once the outage was that long.
- The leader bounds a place by the end of its generation, so it holds after later flips.

The first version kept a note for as long as the group had members. A restarted static reader then got its predecessor's 5,000 records (bgroups-2, found by a model testing the fix). A note now names its member, and a successor renews it.

Answering with the log's start passed the scripts in a trial, but hands a `latest` group days of old records.

Left over: a group whose note had not crossed, while later records had, gets the cut and skips what it had yet to read below it. The standby keeps no earlier position of a partition, and producers choose the timestamps.
No test shows that: the sandbox cannot delay the offsets log alone while the standby stays promotable.

## Test

`cases/groups/members_without_offsets.py`, `OwedResetsTest`, `NoteTest` and `ClampTest`.

## Cost

A member's first "no offset" waits for a call to each leader and one write. For a moment after a failover, a client with a returning member's principal and client ID is told too low an end. A static member that never commits reads all of its own run again.
