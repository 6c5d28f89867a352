# A marker that was written again failed its producer's next transaction

IDs: drill-2; perhaps 0.5.0 K94
State: fixed
Found by: a model running `chaos-small` with seed 8004

## How it showed

After an unclean election a leader [wrote a lost marker again](../lost-markers.md). Within a second it refused a write to that partition with `InvalidTxnStateException`. Nothing was stored wrongly.

## Cause

Kafka forgets a write's verification at any marker of its producer, unless that has the write's own epoch under version 2. The hold on the producer is only at the append, so its next write can be in verification when the late marker lands.
That is by reading; the log does not name the refused write's producer.

## Fix

In a linked topic such a write gets a retriable error, and its retry is verified anew. If the marker really ended its transaction, the coordinator then refuses it. That had been so only for transactions from before a failover.
It also covers a repeated marker, which is [the suspected cause of K94](../faster-transactions.md#an-error-that-was-never-traced).

## Test

The last step of `cases/producers/late_marker.py` holds a verified write while an operator's marker lands. It got the error 48 before.

## Cost

A retry.
