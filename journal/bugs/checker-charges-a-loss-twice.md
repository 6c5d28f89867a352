# The drill asks two failovers to account for one lost commit

IDs: chk5-1
State: fixed
Found by: a model testing with `chaos-small` on fresh seeds

## How it showed

Seeds 9511 and 9512 broke `loss-accounted` 335 and 489 times. The records that were named had been written at one failover, and were missed in the account of the next.

## Cause

The fault was the checker's. It charged a lost commit to every failover that ended after the acknowledgement, and whose predecessor had begun before it.
An isolated writer acknowledges commits while its failover runs, so those were charged twice.

## Fix

Only the first such failover must account for a record. The clients' records of both runs then kept every promise.

## Test

`BooksCheckTest`, which found four violations for two without the fix. It still requires those two.

## Cost

None.
