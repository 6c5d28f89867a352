# One partition that lags stops retention on the whole standby

State: fixed
Found by: a model running [drills at 2 GB/s](../rate-on-separate-machines.md#3-on-2-x-48-at-2-gbs-at-2ae0623f)

## How it showed

Twice, while the link was degraded, the standby's disks filled and its brokers stopped. They had room for only about a minute and a half beyond the retention. The writer's did not fill.
The first time, `status` had said that deletions wait for ten partitions.

## Cause

A log's start takes effect only once the standby holds all that was written before it, in every partition. The wait ended after five to ten minutes, which these disks did not have.

## Fix

The wait also ends, after 10 s, while some disk of the standby is about to fill. That is one with under a fifth of its room left, which at the rate of the last 10 s would be full before Kafka could have removed a segment, plus a minute.
It is the choice that the time limit already made, and `history` shows the same `early-deletion`: only records that the writer has deleted go, and a standby with a full disk protects nothing.

| Option | Why not |
|---|---|
| A share of the disk alone | A cluster that is always that full would never wait |
| The rate alone | A burst by a neighbour on a roomy disk would end the wait |
| Each leader decides by its own disk | A follower's disk fills too, and it takes its start from the leader |

## Test

`FillingDiskTest` and `CausesTest.deletionsGiveUpSoonerWhenADiskIsAboutToFill`, which also shows the wait going on without the rule.
