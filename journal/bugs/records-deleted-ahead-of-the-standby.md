# A deletion of records was shown before the standby had it

IDs: keeps-3, in a form of the fix
State: fixed
Found by: a model that read release 0.5.0 for further breaches of its rules

## How it showed

Behind a cut line `DeleteRecords` was not answered, but the writer showed the new start at once. A lossless failover takes that back. By reading, a consumer that it had reset could commit past records that then return.

## Cause

The writer deleted first, and only the answer waited.

## Fix

The standby stores the start before Kafka gets the request (`EarlyStarts`), [as for a topic](../the-standby-deletes-first.md). Holding the reads instead would have needed a memory that an election loses.

A model testing that fix had the writer die after the standby had stored the start. The writer returned with the records, and a later switchover deleted them. The standby now takes such a start back once it hears a lower one from a new leader, or after 75 s (`UnappliedStarts`).

## Cost

Each such request takes one more round trip and one write to the standby's metadata log. That was not measured. With `--degrade-after never` it frees no disk while the standby is away. A request that timed out may take effect at a flip in the next few seconds.

## Test

`links/changes_wait_for_the_standby.py`, which used to require the new start behind the cut line. `links/writer_dies_in_a_deletion.py` has the start that is taken back for a new leader; the 75 s have no test.
