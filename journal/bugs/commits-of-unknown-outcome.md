# A version 1 producer is fenced at an unanswered commit

IDs: K42
State: no bug
Found by: a model testing producers and transactions, from the code and the manual

## How it showed

Its repeat of a commit after a failover fails as fenced, even if the commit survived.

## Cause

Under one epoch, that repeat and the commit of a later transaction that was lost whole are the same bytes, and meet the same entry. Success is false for one and
"abort" for the other. A second flip before a renewal's answer fails closed in the same way.

## Fix

None is possible; it is the answer that the manual promises.

## Test

`ProducersIT` and `cases/producers/take_back_keeps_ids.py` require that answer.

## Cost

The application makes a new producer.
