# Replaying a lost transaction whole (partly not in the product)

What is headed 0.4.0 is about that shelved release (be8603d1). The product has only the parts of it that an entry in [bugs/](bugs) says were carried over.

## The problem

A debit crossed, and its credit and commit did not. The quarantine held only the old writer's suffix, so the export had the credit,
and `replay --transactions committed` committed it alone. The same command put a balance of 90 over a newer 5, and a SIGTERM left its
transaction open for ten minutes, with the range shown as replayed.

## Where the parts before the cut come from

| Option | Verdict |
|---|---|
| Read them from the logs at replay time, as aborted records | Needs no storage, but retention and compaction remove them. Not built |
| The new writer saves them at the cut | Puts a scan from the last producer snapshot into the failover, and it cannot know the outcome. Not built |
| The old writer saves them at its rejoin, with each suffix | Chosen. It already found these transactions for its report |

A commit is acknowledged before its markers are written, so a partition can hold a part of a committed transaction and have no suffix at
all. Writing the missing marker before the truncation would have made that uniform, but it appends in an old leader epoch to a log that may be
shorter than the new writer's. So the coordinators note each ID's last outcome, and such a log gets a range that is empty but for its parts.
At first only committed parts were saved. Flink finishes a transaction at a checkpoint and commits it later, so open ones are saved too.

## Which parts belong together

In transaction version 2, those with one producer ID and epoch. Version 1 keeps an epoch for many transactions. Counting markers back
from the end against the coordinator's log could split them, but a repeated marker or a compacted entry shifts the count. So all of such a
producer's lost transactions are replayed as one.

The first version took "every range is present" for "whole". That is wrong in the very case that matters: a power failure takes another tail from
every log, so one partition can lose its part without a trace. Keeping every commit's partition list would be exact, but grows with the traffic.
Logs lose only tails, so it is enough to note, for each producer and partition, the epoch of the last commit that went there. A partition without a
marker that late has lost something. This can refuse a transaction that never wrote to it, which is the safe direction. Version 1 has no such
number, and stays a limit.

A run on separate machines then exported an aborted version 1 transaction as committed. By the code, a log that loses its tail with the abort marker ends
in records of the producer's one epoch, and the coordinator's last word was a later commit. So that word now counts only in version 2, and a log that ends below the cut
saves no parts: the writer has their outcome. Such a log is also the only sign that tails were lost, and it makes `lost` incomplete.

## Compacted topics

Kafka has no compare-and-set, and reading the keys before the write leaves a gap. So the replay reads the log again after its records
are appended and before it commits, and aborts if another value of a key got in. It reads uncommitted, since an open transaction may yet commit.

## Being killed

Without transactions a kill would block nobody, but two replays could then run at once and write a record twice. The shared transactional ID is the
only lock that Kafka offers. So transactions stay, hold 4 MB each, and time out after 10 s. Kafka looks for timeouts every 10 s, hence up to 20 s
after SIGKILL.

## Version 1 producers with an open part (0.4.0)

A busy producer nearly always has a transaction open, so refusing all such producers left version 1 without replay. Its coordinator begins a transaction only after the last has
all its markers. So if its last transaction did not commit, what lacks a marker belongs to that one, unless a power failure took a log's end. Version 1 has no number to
check that with, so times stand in, and can only refuse: no commit marker may be later than the open transaction's start, and each partition of a lost commit needs a marker no earlier than that
commit's decision. Clocks of one cluster that differ by more than a few milliseconds cause a refusal, or can hide a torn transaction shorter than their difference.

Reading this showed a tear: `--transactions open` committed the unmarked half of a commit whose other half was refused. Now both are refused alone, and together they are one transaction.
