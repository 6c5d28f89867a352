# Links live in Kafka's metadata log

## The problem

A broker must know its role before it serves its first request, a seal must be ordered with lease grants and leader
changes, and the state must survive the restart of everything. Removing Twinlog must leave plain Kafka.

## Options

The first four rows were tried in a throwaway agent on Kafka 4.4.0.

| Place | What happened |
|---|---|
| An unknown key on a topic or group | Dropped when the record is replayed. |
| The same with the checker patched | Kept, but every other change to that topic fails, and users can delete the key. |
| The cluster's default broker settings | Kept, but users can see and overwrite the key. |
| The settings of broker 2147483647 | Kept, also in snapshots and without the agent. Admin clients cannot list, read or alter it. |
| An internal topic | Not tried: it is not ordered with leader changes, and cannot be read before the broker serves. |
| A record type of our own | Not tried: plain Kafka could never read the log again. |

We use the broker that does not exist. One record reached ten brokers with 12,000 partitions in 30-49 ms, most of it the
controller's 25 ms append linger.

## The controller is only a store

It serves a read, a compare-and-set and a few record operations, and dials nobody. The reason is how it fails: more than
10,000 records in an atomic batch, or almost any exception, makes the active controller resign, and a record that fails
replay kills it. So each operation fills a bounded batch inside one wrapper that turns any failure into an answer.
A test sends oversized, misnamed and conflicting changes and checks that the quorum's epoch has not moved.

## Reads

A controller's own reads come from memory, so a deposed one answers them. A lease granted on such a read could outlive a
seal. Each read therefore commits a no-op record. With the other two of three controllers paused, the read gets no answer.

Callers share a read that has not yet begun. On one controller, on a shared 32-core machine at load average 150:

| Callers | Reads | Records written | Median | p99 |
|---|---|---|---|---|
| 1 | 50 | 50 | 31 ms | 36 ms |
| 48, back to back | 2,400 | 689 | 32 ms | 59 ms |

That shares less than expected, because the controller begins an event almost at once. Allowing one read in flight would
share more, but a caller could then wait for two commits, and the records of one linger already go in one batch.
An idle standby's metadata log grew by 144 bytes a second.

## Keeping plain nodes out

A feature level is written in the same batch as the first link, and cleared with the last. The controller checks every
registration first, since a plain broker that is already registered would stay. In the throwaway agent, a plain
controller still died on the old record after the level was cleared, until the next snapshot, up to an hour later. So
each node now takes a snapshot when it sees the level cleared, and a test restarts a whole cluster without the agent
straight after `link delete`.
