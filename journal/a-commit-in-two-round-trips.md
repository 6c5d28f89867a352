# A commit in two round trips

**It holds together with [the order](no-point-on-a-level-link.md) in a model, and is not built.**

## The problem

A commit's markers wait until its decision has crossed, which costs a round trip before readers see it and before the producer's next transaction can begin.
A level link without a recovery point rests on just that wait: a marker follows its decision. With the wait simply taken out, `OrderSimulationTest` tears a commit at seed 3.

## What was tried

`OrderedPair.Weakened#EARLY_MARKERS` sends the markers as soon as the writer has the decision, under these rules. 10,000 seeds passed, each with 120 lossy failovers, through degradings, bases, losses of power and fenced brokers.

| Rule | Without it | Seed |
|---|---|---|
| Only commit markers of version 2 go early. Their epoch names one transaction | The producer's next transaction is committed | 4 |
| Before a cut aborts an open part, it asks the other partitions for that producer's and epoch's marker, and commits if one has it | A torn commit | 3 |
| A marker counts only below its partition's base | A torn commit, since a later one may follow records that never crossed | 7 |
| If a partition of that transaction may have lost records, the open part's partition stays closed | A reader saw the commit, and the other parts are aborted | 202 |

In those runs 71,802 parts were committed for another partition's marker alone. 41,799 times a log stayed closed that opens today. A run counts the same part at each of its failovers, and up to half of the runs lose power, so these show only that the rules were reached.

## What it would cost

- **One absent partition closes others.** Today an open part waits only for its transaction log. It would also wait for every other partition of its transaction. With 500 open transactions of a few partitions each, that is hundreds of partitions for one rack without leaders. This goes for lossless failovers too.
- **Every flip gets one more round,** from the coordinators to all leaders, before anything is aborted, kept or carried over. A lossy failover must store the answers with the bases, since its own cuts destroy the evidence.
- **The coordinator must be rewritten to agree.** Its shadow shows the transaction open, so the settlement must turn that into a commit, confirm it to the producer, and let its offsets count.
- **Three more places take an undecided transaction to have no marker:** kept transactions, a stale shadow after a switchover, and a writer's coordinator that has lost its tail. The model has none of these, nor compaction, which can remove the marker that is asked for.

By the size of the owed commits, which are the same kind of work, I estimate 700 lines in the most delicate code.

## Why not now

It gains one round trip from a commit to its readers, 60 ms on the reference line, and only for clients of version 2. On separate machines commits took seconds, for other reasons. Build it once they are within three round trips there.
