# A stuck reader of the old writer gets zeros

IDs: K46
State: fixed where the file system has direct writes, or the segment is small; open for what the [known issues](../../docs/known-issues.md) list
Found by: a model testing rejoins in the drill

## How it showed

Without TLS, an answer that was sent under the lease and is read after the rejoin ends in zeros.

## Cause

Kafka hands the socket the file's own pages, and a truncation fills the rest of one with zeros.

## Fix

A direct write takes a page out of the file's cache, and leaves it to the sockets that hold it. So before a rejoin truncates a log, `SentPages` writes the block at the cut
again, unchanged, with `O_DIRECT`. [The earlier options](../answers-on-their-way.md) all copied answers or segments.

It does so once Kafka has removed the later segments, since only a log's last segment may end in zeros after a crash.

Where the file system has no direct writes, only a new file helps (0.5.0 K59). A segment that keeps at most 64 MiB is copied, and Kafka goes on in the copy. A larger one is left, since the log is locked meanwhile and a rejoin may cut thousands.
The old file is closed a minute later: Kafka would take a closed channel under a flush for a failed disk. A standby's follower can still get such an answer at a cut, and fetches again.

One way without direct writes was tried on a plain file on ext4 (0.5.0 K59): truncate to the start of the page, and write the rest again. Answers of 200 and 6,000 bytes stayed whole.
Those of 60,000 got zeros in 20 of 20 tries, probably since the kernel had cached them in larger pages. It was dropped.

## Test

The case `unread_answer`, with a cut in an active and in a rolled segment. `SentPagesTest` has the copy, which no run on processes has met, and expects the zeros in a large segment. A reader's checksum finds them, so it gets an error and no wrong record.

## Cost

One synchronous write of a block for each replica that a rejoin truncates. Without direct writes, a copy of up to 64 MiB.
