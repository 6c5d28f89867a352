# An old writer's direct listeners served the lost records

IDs: 0.5.0 K36; keeps-7, in a form of the fix
State: fixed
Found by: a model [reading the manual's caveats](../caveats-of-the-manual.md)

## How it showed

Between a lossy failover and the rejoin, a consumer of the old writer got records that the new writer lacks, at offsets that it had issued again.

## Cause

Only following listeners stopped serving without a lease.

## Fix

A broker takes the linked records out of a consumer's answer while it has no lease, is deposed, or has yet to truncate that log in a rejoin (`SuffixAnswers`).
It cannot serve up to the cut, since a writer that is cut off knows of none. Followers and Twinlog's own readers are served as before.

The consumer gets an empty answer, and if that has no other records its next fetch waits for its whole `fetch.max.wait.ms`. Errors were dropped by reasoning: a leader's error makes clients ask for metadata without a pause,
and an error for the whole request would stop its unlinked topics too.

**Left:** the log's end, as `ListOffsets` gives it, still counts the lost records.

## Test

`cases/groups/degraded_link_fails_over.py`. Before the fix it failed both for a writer that is cut off and for a deposed one.
`SuffixAnswersTest` has the reader of an unlinked backlog, and fails if every such fetch waits. `cases/flips/limits_of_a_lossy_failover.py` is expected to fail for the log's end.

## Cost

A writer that has lost both its witness and its standby serves no linked records, also where no failover follows. Nor does an old writer before its rejoin, also after a lossless failover.
A consumer that reads linked and unlinked topics on one connection gets new unlinked records up to half a second later meanwhile.
At first every such fetch waited, and a model testing the fix read a backlog of 45 MB in 25 s for 0.3.
