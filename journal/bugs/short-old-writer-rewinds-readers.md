# An old writer that had lost power told its readers of a truncation

IDs: moves-2
State: fixed for Java, and librdkafka from 2.1
Found by: a model that checked a record of clients' requests against the promises

## How it showed

After a lossless failover, readers of the old writer's direct listener got `LogTruncationException`, or read 100 records again. The new writer had them all.

## Cause

A doubt about a log ends with the writer's office. Until its rejoin began, the old writer gave its short log's end as the truth.

## Fix

On a synchronous link a deposed writer answers no check of a position. Until the log follows the new writer, a Java or librdkafka reader that is out of range is told to ask again.
Other clients notice a real truncation only by that error, so they still get it. `ListOffsets` still gives the short end.

The first version hid that error from every librdkafka. Before 2.1 it checks no position, so after a lossy failover it missed the rejoin's truncation, and skipped the records that took those offsets.
A model found that by reading. Now librdkafka is told to ask again only if its fetch names a leader's epoch. Its version is no guide, since each wrapper gives its own.
Readers of a standby that has rejoined are [treated as before](readers-across-a-relink.md): there the error is as often false as true, and neither was staged for that release.

The test then failed once under load. An answer was judged as it left, and the log could catch up after Kafka had looked at it. Kafka also files an append's epochs before the log's end moves.
The first guess was the check of a position, but 16 connections that asked without a pause got no wrong answer in two runs. Fetches did.
Now an answer counts only if its request came after the log was first seen to follow the new writer (`OldEnds`). The test now fetches without a pause during the rejoin, and failed so before this fix.

## Test

`logs/short_old_writer.py`, which failed before for both of its readers. `SuffixAnswersTest` has the rule for librdkafka, and `by-hand/old_librdkafka_on_an_old_writer.py` runs 1.9.2.

## Cost

Such a writer [serves no records](old-writer-serves-its-suffix.md) anyway. During a rejoin, one more check in each partition is refused, and its reader asks again.
