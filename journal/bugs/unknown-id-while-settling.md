# A transactional producer dies of an unknown ID just after a lossless failover

State: fixed
Found by: a model running `chaos-small`, synchronous and secured, seed 1, with [pushing](../push.md) on

East had been installed again on empty disks. In the failover to it, broker 103 was killed at `lease-wait`. It followed `__transaction_state-4`, and stayed in that ISR until 3.6 s after the opening.
3 s after the opening, a Java producer of transaction version 1 whose ID belongs to that partition got `InvalidPidMappingException`, which broke `lossless-producer-kept`. It happened once, to one of 20.

The entry was not lost: 4 s later the same coordinator gave the same producer ID its next epoch.

## Cause

A coordinator that missed the promotion settles later. While it stores an entry that Kafka lacks, a pending one holds the place in Kafka's cache, and is removed if the write fails.
Only marked entries were kept from Kafka meanwhile. A decided or a kept transaction's has no mark, so its producer's request could pass, and Kafka then found no entry.

Two clues led there. The error came 3.016 s after the opening, and that write's timeout is 3 s. And the ID later got its next epoch, which a marked entry never does.
The first guess, that the entry was not yet in the cache, was wrong: a missing entry was always waited for.

## Fix

While a coordinator has yet to settle, a request that finds such a pending entry is told that the coordinator is loading (`MarkedEntries#holds`).

## Test

`system-tests/by-hand/commit_while_settling.py` keeps the log below `min.insync.replicas`, so that settling fails again and again, and repeats eight commits for 15 s.
Before the fix 1,391 of 109,958 answers were the fatal error.
After it none of 85,164 was, and each transaction then committed. The drill's own case, a decided transaction, takes the same path and was not forced.
