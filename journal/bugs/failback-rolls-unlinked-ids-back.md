# A failback rolled unlinked transactional IDs back

IDs: 0.5.0 coord-1
State: fixed
Found by: a model testing transactions, producers and groups

## How it showed

An unlinked application was restarted on the old writer between a failover and the rejoin. After the switchover back, its fenced instance committed. Another ID got an epoch that had been used, and could never start again.

## Cause

The rejoin marked every idle ID as given up, and the promotion replaced each marked entry with the other cluster's older copy.

## Fix

A rejoin leaves the IDs alone whose last transaction is stored as no link's. For the rest, under a link of some topics, a copy that the other cluster never used replaces nothing.
Comparing epochs alone would not do: under version 1 they can be equal, and after two new producer IDs they are unrelated. Treating such a link like a second link throughout would have made lost commits doubtful that are now abortable.
An unmarked ID yields only to a successor that started on the other cluster and did not last write outside the links there.

## Test

`cases/producers/unlinked_beside_a_lost_link.py` and `SuccessionRulesTest`. The case shows this failure on 0.5.0.

## Cost

On a link of some topics, a producer that sleeps from before a lossy failover until after the failback may find its lost commit fenced, where it was abortable.
