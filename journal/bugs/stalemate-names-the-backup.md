# A stalemate's advice named an old backup as the later copy

IDs: regions-7
State: fixed
Found by: a model testing restores, links and topics

## How it showed

After a failover the new writer was restored from its time as a standby, and the old writer returned. Following the advice left 0 of 2,000 records,
with the rest in quarantine.

## Cause

Of a deposed writer and a standby in one generation, the writer was always taken for the one that was restored.

## Fix

Both compare their terms, revisions and stamps. If those are equal, the writer is chosen, since it has all that its standby has. With a peer on 0.3.0
the old order stays, so that both agree.

## Test

`cases/flips/stalemate_advice.py`, and `LastResortTest` for either cluster and for a tie.

## Cost

One more field in the drivers' news.
