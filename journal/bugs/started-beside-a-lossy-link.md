# After another link's lossy failover, a switchover fails a producer's first transaction

IDs: 0.5.0 hist-1
State: fixed
Found by: a model checking records of clients' requests against the promises

## How it showed

A producer had started and not written. Another link failed over with a loss, and its own then switched over. Its first transaction failed with an abortable error. Nothing is lost.

## Cause

By reading: a start names no link, so the lossy failover closes the ID, and the switchover leaves it closed.

## Fix

A switchover reopens a closed entry whose last record is still that start. A lossless failover does not, since its shadow may lack what the producer did on the other link. It must not do so for one that was used in between: under version 1 the epoch does not show that, and the producer could commit the rest of an aborted transaction.

## Test

`cases/producers/started_beside_a_lossy_link.py`.

## Cost

None.
