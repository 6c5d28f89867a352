# The drill's checker excused more than stock Kafka does

IDs: K56, K60, K61, K62
State: fixed
Found by: a model reading the checker and its history

## How it showed

No run showed it, which was the fault: each excuse had been added after a failure, and would have hidden a real one too.

## Fix

| Excuse | Was | Is | Test |
|---|---|---|---|
| Records that a loss of power took (K56) | From the first offset that any replica lost | From the end of the replica that Kafka elects, asked before the rejoin. None if `lost` says "complete" | `BooksCheckTest` |
| A fenced coordinator's marker (K61) | Always | From a fault's start until 10 s after its repair | `NodeLogsTest` |
| A retriable error as a timeout (K60) | 115 s after the record was due | 115 s after `send` was called, as Kafka counts | None; it needs a real timeout |
| A re-read after a reset (K60) | On the broker's word | Only past a tear or below the log's start | `TearsTest` has the allowed side |
| A transaction that fails at a switchover (K62) | Any fault | An unclean election, its 60 s timeout, or a fault that can expel a pipeline's member | `CrossingCheckTest` |
| Exported `before_cut` records (K62) | On trust | Each must be in the log, at that offset, aborted | `BooksCheckTest` |
| A classic member's re-read (K62) | Any fault | Not a fault of the witness or of one line | `PlacesTest` |

## What stays

- "No current assignment" is caught only around `pause`, `resume` and `seek`, on the consumer protocol, and if the partition is gone. From `poll` it fails the drill.
- A member may go back once at a failover, since it is dismissed. `no-reread-below-commit` bounds how far.
- A transaction that outlasts its timeout across two elections may be fenced, if a broker logs that timeout. No stock control was run.
- The checker still cannot see two writers that overlap for under 100 ms, or a follower that differs only for a while.
- The five seeds that failed at 0.3.0's release were not run again.

## Cost

None.
