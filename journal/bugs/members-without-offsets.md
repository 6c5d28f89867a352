# A member without an offset skipped all that was written before it returned

IDs: K2, clients-3, bgroups-2, 0.5.0 K18, 0.5.0 K19; keeps-5, in a form of the fix
State: fixed; open for what the [known issues](../../docs/known-issues.md) list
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

A group whose note had not crossed, while later records had, at first got the cut and skipped what it had yet to read below it. Now each broker of the standby samples its copies' ends twice a second, and keeps
the sample from the last moment before which everything has crossed (`LostStarts`). Such a group began after that, and is led there. Timestamps were not used, since producers choose them.

At first the samples were only in memory, so a leader that had restarted gave the cut. Now a broker also writes that sample to a file (`SavedEnds`).
That was first done only while the standby was behind. A leader that was down when the loss began had no file, and its members skipped 50 of 50 records.
Now the file is always kept, and synced. It also says which partitions existed, so a later one is read from its start.

That left two skips. A leader that had lost that file, or got its replica only after the loss began, gave its earliest sample or the cut (K19). A sample now counts only if it is known to be early enough.
Without one, a group of which a member has come back under its old ID is led to the log's start.

A group that may be new never gets the log's start.

**Left:** a group that began within the loss starts at the end if none of its members comes back (K18), since its requests are those of a new group.
One attempt led every group without a note to just before the loss window, for five minutes. The lost group then skipped nothing.
But a model testing it found that a new member, also with `earliest`, was told an end of 10 for 30 if it asked for its offsets and then for the log's end. That question is the same request as a reset to `latest`.
This is a common wrong answer for a rare skip, so it was undone. [Share groups](share-start-not-crossed.md) keep the rule, since their start is chosen inside the broker.

## Test

`cases/groups/members_without_offsets.py` and `start_behind_the_records.py`, `by-hand/leader_away_at_the_loss.py`, `EarlierEndsTest`, `OwedResetsTest`, `NoteTest` and `ClampTest`.
`unknown_starts.py` has K19, and `lost_group.py` is expected to fail.

## Cost

A member's first "no offset" waits for a call to each leader and one write. For a moment after a failover, a client with a returning member's principal and client ID is told too low an end. A static member that never commits reads all of its own run again.
A member whose start is lost also gets the records of up to a second before the loss window, or 4 s if the leader has restarted.
If the leader was down when the loss began, it gets all since that broker stopped.
Each broker of a standby writes and syncs a small file every 3 s.
