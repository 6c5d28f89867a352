# Simulating mirroring over real logs

## Problem

Each round of drills found another way for logs to differ, at five to nine minutes a try. The rules that failed ran in no simulation.

## Choice

| Option | |
|---|---|
| Model logs in `core` | Most faults lie in what Kafka's log, cleaner and fetcher really do |
| Give every class of `mirror` narrow interfaces for its clock, threads and network | The cleanest, but it touches most of the package at once. Not done |
| **A class loader that weaves the real hooks and redirects the clock, threads and sockets** | Chosen. The product needed one method split out, and a fix can be taken out with no switch in what ships |

The price is that the simulation names methods in strings, and breaks when mirroring uses a new service. That happened once on its first day.

The oracle is a ledger of batches, each with its predecessor. Comparing replicas with each other would not say which one is wrong.

Evenly random steps found 9 of the 17 older weakenings in 600 seeds each. Compound steps, such as a long outage or a replica that is lost for
several flips, and a different mix for each seed, were needed for most of the rest. A thread runs 700 to 1,100 schedules a minute on a machine that is overloaded.

## What it found

| Fault | Cause |
|---|---|
| After a late rejoin, one replica showed an aborted transaction as committed | Kafka rebuilds no producer state at a truncation if it has none at the log's end, and the producers had expired |
| A replica lost an epoch, and its followers never caught up | A flush that a truncation overtook put the recovery point beyond the log's end, and recovery then skipped the epoch that was written lazily |
| A follower kept another history below its leader's start, which a crash revealed | Kafka only raises the start of a follower that ends exactly there |
| The same, after the leader's crash | Its log start went back, but its epochs stayed cut off, so it vouched for anything in between |
| A follower kept a suffix below a compacted leader's first batch of an epoch | Notes were applied only before leading |
| A replica lost keys that the other five had | Its compaction relied on a commit marker that a loss of power then took from every replica |
| An emptied follower started again for ever | The bound of its old gaps outlived them |
| A follower kept a restored writer's old records | It compares only epochs |
| Two different compacted batches matched | Only their headers were compared |

The drill's seed 65950119, in which one replica had a value that five lacked, was not explained: its files were not kept.

Wrong turns: the first guard for the overtaken flush compared with the recovery point in memory, which a restart lowers while its file stays. And emptying a
follower that had an open transaction below its leader's start only moved the stuck transaction to another replica. That remains a limit, since no replica can
be told to forget a transaction without a marker.

Of seeds 0 to 35,999, three then failed, all after a restore with a hole in the standby's compacted copy where the logs are compared. Taking such a hole
for a difference, if the writer has gone back to an epoch that the standby holds, mended one. Comparing the last batch below the hole mended the other two.

## Whether it sees

Each fix was taken out alone, and seeds were run from 0 until one failed, or to 2,500. With every fix in, those seeds pass. That check matters: one
false alarm in the ledger once made eight weakenings look found.

| Of releases up to 0.2.1: 14 of 17 | First seed |
|---|---|
| The index of aborts, with many batches at once | 1 |
| An epoch is written before a flush | 31 |
| An old writer expires nothing | 42 |
| A partial copy stays closed | 47 |
| A note for a replica that misses a rejoin | 68 |
| Compaction waits for the standby | 88 |
| Compaction on a lost marker; a spoilt follower starts again; a later epoch shows a divergence | 142 each |
| A missed cut is finished | 245 |
| A note for a replica that misses an emptying | 541 |
| A cleaning that was cut short | 763 |
| Lost tails are doubted | 1,009 |
| Inherited gaps | 1,721 |
| A cleaner that resumes among aborts; a half-made copy under a new leader; holes in what is fetched | Not found |

| Of 0.3.0: 8 of 10 | First seed |
|---|---|
| A replaced copy is kept | 0 |
| A restored writer is not followed | 32 |
| Expired producers are rebuilt | 50 |
| Records prove a prefix | 419 |
| A follower at its leader's start is emptied | 910 |
| Followers drop reused epochs; a note for a missed truncation | 1,389 each |
| Damage is not compaction | 1,872 |
| Early epochs are recovered; a suffix goes before a gap is passed | Not found. An earlier mix of steps found them at 269 and 33 |

The fixes of sequences and coordinators are out of its reach.
