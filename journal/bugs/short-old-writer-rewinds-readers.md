# An old writer that had lost power told its readers of a truncation

IDs: moves-2
State: fixed for Java and librdkafka
Found by: a model that checked a record of clients' requests against the promises

## How it showed

After a lossless failover, readers of the old writer's direct listener got `LogTruncationException`, or read 100 records again. The new writer had them all.

## Cause

A doubt about a log ends with the writer's office. Until its rejoin began, the old writer gave its short log's end as the truth.

## Fix

On a synchronous link a deposed writer answers no check of a position. Until the log follows the new writer, a Java or librdkafka reader that is out of range is told to ask again.
Other clients notice a real truncation only by that error, so they still get it. `ListOffsets` still gives the short end.

## Test

`logs/short_old_writer.py`, which failed before for both of its readers.

## Cost

Such a writer [serves no records](old-writer-serves-its-suffix.md) anyway. But by another model's reading, librdkafka before 2.1 checks no position. After a lossy failover of a synchronous link, one that reads the old writer directly
loses its only sign of the rejoin's truncation, and can skip. Requiring a leader epoch in the fetch would mend that, and is untried.
