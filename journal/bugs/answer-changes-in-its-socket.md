# A stuck reader of the old writer gets zeros

IDs: K46
State: open
Found by: a model testing rejoins in the drill

## How it showed

Without TLS, an answer that was sent under the lease and is read after the rejoin ends in zeros.

## Cause

Kafka hands the socket the file's own pages, and a truncation fills the rest of one with zeros.

## Fix

None was built. [The options](../answers-on-their-way.md) were weighed again. Only a copy of every answer, or of each kept segment at a rejoin, prevents it. The first slows all reads of the writer,
and the second copies up to a gigabyte a partition.

## Test

The case `unread_answer` is expected to fail.

## Cost

None.
