# A record was refused for good, although the new writer had it

IDs: coord-8
State: fixed for idempotent producers; the others are told that it may be stored
Found by: a model testing transactions, producers and groups

## How it showed

After a lossless failover, 24 and 3 records that failed with `POLICY_VIOLATION` on the old writer's direct listener were in the new writer's log. A producer that then writes them to the other cluster, as the error says, doubles them.

## Cause

Their first try had crossed without an answer. The refusal of the retry went by the link's phase alone.

## Fix

`FinalRefusals` judges each partition of a request as it arrives. A refusal is final only at the leader, and only if its log shows that no earlier try was done. Deletions of records follow the same rule.

The first plan was to compare sequence numbers. Reading librdkafka showed that this is not enough: after any final refusal it numbers all its open batches anew, in every partition. Remembering the producers that had been left unanswered
would not outlast the old writer's restart, which is the usual case. So a batch of another epoch is judged by its records' timestamps, which stay. An old writer that lost power may lack a batch that crossed, so until it has rejoined,
no batch from before its start is refused for good. That last branch has no test.

Acknowledging such a retry would be true, but would be an acknowledgement without a lease.

**Cost:** such a send now ends at its delivery timeout, not at once. **Left:** under `LogAppendTime`, a renumbered batch from a client whose clock is ahead can still be refused for good. So can a batch that was first tried on the other cluster and has yet to be copied.

A final refusal of one batch still made the client number a stored one anew, and [store it twice](retry-doubled-after-failback.md). That fix replaced the timestamps, and ended both cases.

## Test

`cases/clients/stored_write_is_refused.py`, which fails on 0.5.0. In the finder's run with real producers, none of 6,352 refused records is now in the log.
