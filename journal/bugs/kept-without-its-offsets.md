# A kept transaction could commit without its offsets

State: fixed
Found by: a model that read the code of kept transactions

## How it showed

Two transactions of kept IDs held offsets, and `link alter` dropped the topic of one and the group of the other while they were open. After a lossless failover both committed their records, though their offsets had not crossed.

## Cause

A coordinator lists only the logs that hold a transaction's offsets, and not whose they are. A switchover asks the writer's group coordinators, and refuses. After a failover they are gone.

## Fix

| Option | Verdict |
|---|---|
| `link alter` waits for such transactions | Offsets can be added between its look and its change. Not built |
| Store when names last left, and keep no transaction with offsets from before | It compares three brokers' clocks, and aborts transactions that are whole. Not built |
| **Ask the shadow of the offsets** | Chosen. It has every group's records, and these had crossed while they were the link's |

The transaction is aborted like one of any other ID, and the dry run says so. Offsets on a topic that is still joining count as outside, as its records do.
A silent shadow is waited for. Taking silence for "abort" could give a repeated settlement another answer than the first.

## Test

`cases/producers/kept_without_its_offsets.py`. Before the fix all three of its transactions committed.

## Cost

On a link of some topics or groups, a failover makes one call for each log of offsets in a kept transaction. While that shadow is offline, the coordinator of such a transaction does not settle.
