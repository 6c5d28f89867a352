# Linking a topic again destroyed records that it could not compare

IDs: op5-1, op5-2, hist5-1, hist5-2
State: fixed
Found by: a model testing the operator's tools, and one testing histories of clients' requests

## How it showed

A topic left its link, and was linked again with the stale copy as its source. No fault and no flag was needed, and the command exited 0.

- The source had deleted past the standby's own records. Those were then in no log and no quarantine (op5-1, hist5-1).
- A transaction was open as the topic left, and committed afterwards. The stale copy's abort replaced its commit, so confirmed records were invisible on both clusters (op5-2, hist5-2).
- Both clusters had added a partition, and the standby's records there passed for the writer's.

## Cause

The [guard for this](stale-source.md) had three holes. It took records older than the source's memory for shared, which holds only inside a link. It skipped all trailing markers, and not only
aborts. And partitions that are added outside a link begin at leader epoch 0 on both clusters.

## Fix

In `OwnRecords`, a commit counts as data. Records that the source no longer has count as shared only if the source goes on in their band, since a band has one writer. Nothing is shared between
two partitions that no link has covered.

Such records refuse the link even with `--discard-differences`, since the alignment would follow the source's start and save nothing. The way on is to link from the other cluster, or to delete them.
Saving them in the alignment was not built: it cannot tell a topic that has just joined from one whose writer has expired records in an outage.

In 0.5.0 the check was made once, so records that the source deleted between it and the first alignment went into no quarantine (0.5.0 K194). A topic that has yet to be compared is now known, so the alignment repeats the check, and quarantines the whole copy if it fails.
`logs/standby_keeps_what_nobody_gave_up.py` holds that moment open with a pause.

## Test

`cases/links/unproven_records.py`. Without the fix, all four of its topics are admitted.

## Cost

A link is also refused over a sound old copy, if the writer has expired everything of that copy's last generation and the standby has not yet.
