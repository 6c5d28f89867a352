# Simulating mirroring over real logs (partly not in the product)

What is headed 0.4.0 is about that shelved release (be8603d1). The product has only the parts of it that an entry in [bugs/](bugs) says were carried over.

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

# 0.4.0: retries, switchovers and fewer waivers

## Speed

A profile put about four fifths of a schedule into system calls: unmapping indexes 12%, opening 10%, renaming 6%, and so on. Skipping the syncs of folders
gained little. `SimDisk` now keeps the files in memory, by rewriting the calls as the classes load; a library would not have covered `java.io.File` or mapped indexes.
On one overloaded machine 1,000 schedules had taken 80 s and 31 s of system time; 2,500 then took 70 s and 3 s, most of it compiling. That is no benchmark. What is left is flat.

## What it found

| Fault | Seed | Mended by |
|---|---|---|
| A follower missed a truncation that the writer's election caused during a rejoin, and a retry was later stored twice | 26309 | A note for it too |
| An emptied follower that was still in the ISR was elected half-copied, and opened without a key | 18849 | It stays closed. A recovery point would mostly have caught it, but the simulation has none |
| Such a half-made copy was kept as a whole one, and put back at a failover | 187080 | It is not kept |
| A whole copy was not kept while it was copied again, since its source knew no epoch that old | 39814 | Unknown counts as shared, as in an alignment |
| A lost tail ended exactly at the writer's new start, and a crash brought it back from behind the log start | 58930 | The leader empties its copy, and followers delete their segments |
| A follower's epochs stayed cut off after a crash had taken its start back | 130781, 630 | They are recovered for followers too, and also when none is left |
| A truncation left a leader ending in a gap, which no new follower could reach | 104446 | It is copied again |

A transaction whose records are all deleted no longer stays open: the replica applies a marker to its producer state alone, after it has written
its log start to disk. Asking the writer for a real marker would have needed a call, and nothing needs one once no record is left.

Two faults are Kafka's own, and are excused:

- A cleaner with a full map starts the time of tombstones that it has not read, and may later remove a value and its tombstone at once (21437). Only that key is excused.
  So is one whose tombstone has expired on the next leader of a replica that is being copied (299517).
- A replica that is copied after compaction files an epoch from its first batch that is left, and as a leader lets a follower keep a discarded tail (103996). Filing it from the
  gap's start would give consumers false truncations instead. The whole schedule is excused; it was one in about 100,000.

False alarms: Kafka's builder expires producers after a minute, which looked like duplicates and defeated the shrinker. And the first model
of a switchover handed over a partition that was still closed, which the real final point does not. A loss of power also took bytes that had been synced before a restart, or written hours ago.

## Waivers

| Was | Is |
|---|---|
| A torn election waived `dropped-is-quarantined` | Gone |
| It waived `open-transactions-end` | Only for a transaction of which the writer has no first batch |
| `suffix-kept-until-rejoin` ignored transactional batches | Gone |
| Deleted transactions, epochs below a lost start, and no compaction by a restored writer | Gone |
| | New: a switchover that opens short of its final point is an operator's doing, who also ends what hangs |
| | New: a copy that goes to quarantine after a restore need not be kept for a failover |

## Whether it sees, with these steps

Each fix was taken out alone at 2073c094, and seeds were run from 0 until one failed, or to 5,000. Weakenings that were not found show that those seeds pass otherwise.

| Of the same 17 fixes up to 0.2.1: 15 | First seed |
|---|---|
| A missed cut is finished; lost tails are doubted | 5; 7 |
| Compaction on a lost marker; a spoilt follower starts again | 11 each |
| The index of aborts; a later epoch shows a divergence; a partial copy stays closed | 13; 16; 29 |
| A note for a missed rejoin; an old writer expires nothing; compaction waits; an epoch is written before a flush | 48; 51; 71; 81 |
| Holes in what is fetched; a cleaning that was cut short; a note for a missed emptying | 379; 656; 744 |
| A cleaner that resumes among aborts | 1,429 |
| Inherited gaps, which the earlier steps found; a half-made copy under a new leader | Not found |

Both fixes of sequences that were added are found by seed 0: a retry after a restart, and a first batch that is overtaken. That makes 17 of 19.

Of the ten fixes of 0.3.0 it finds six, where the earlier steps found eight. Not found: followers drop reused epochs, a note for a missed truncation, early epochs, and a suffix before a gap.
Of 0.4.0's it finds the deleted transaction (2,765) and [the forgotten abort](a-forgotten-abort.md) (3,766), but not a hole that hides a restore, which `WritersDiskIT` stages by a deletion.
Seeds 18849, 58930 and 104446 each fail without their own fix.

## The last ten seeds

500,000 schedules have not passed. On 3d778e82 at least 160,000 ran and nine failed, three of which were still open. On f96ed987, 210,000 ran and seven failed. All ten were shrunk:
nine are the product's faults, one is Kafka's, and none is the model's. Four are mended, by three changes, after which seeds 0 to 25,999 pass. No system test ran before they were merged.

| Seed | Schedule | Mended by |
|---|---|---|
| 171597, 431615 | A leader appends a cut's markers and dies before its followers have its last records. The next one cuts lower. The first is elected uncleanly, and skips its note, since its markers are in the new band | A cut's note describes all epochs below its leader's, not only the earlier bands |
| 259472 | After an unclean election the writer commits, deletes all of its records and is replaced. It rejoins with no epoch to compare, and goes on in the same segment. A crash takes its start back, and shows its commit where the others have an abort | An empty copy starts again if its files end in another epoch than the source has there |
| 347731 | A writer is restored twice, and uses an epoch again. The last shared batch is a marker of the same producer on both sides, whose headers match, and compaction has left no record to compare | The batch before it is compared too. Two such batches in a row would still pass |

### Still open

These seeds still fail, and no waiver excuses them.

| Seed | Schedule | Why it is not mended |
|---|---|---|
| 302875 | [The forgotten abort](a-forgotten-abort.md) with a commit. Later records replace all of a transaction's, so after a crash the replica no longer knows it, and keeps its log when the commit is discarded. It then leads a failover and writes no abort | The reach should count such commit markers too. No index lists them, so that costs a read of the log's tail before each cleaning, and a reach that is too high makes the standby copy again. Starting again at any dropped marker that ends no known transaction would miss one that has later records |
| 359513 | A standby follower in the ISR is emptied, and elected half-copied, so it stays closed. A replica with a new disk copies it, takes its high watermark for the bound of its gaps, is elected and opens | The bound would have to reach followers, as a refill's does through the metadata log. The recovery point, which the simulation lacks, should mostly keep it closed |
| 313655 | The standby follows a deletion of all records while a follower is away. An unclean election takes the writer back to 0. The empty leader has no suffix and leaves no note, and the follower is elected uncleanly at a failover | A note whenever an empty copy's end goes back was tried. The seed still failed, since the writer had reached the old end again before the standby looked. A note at each alignment of such a copy would have no bound |
| 449868 | A restored writer uses an epoch again. It judges the standby's copy by epochs, and so ends its doubt, although the records differ. The restore is accepted, and a failover comes before the standby's next alignment | Only the standby compares records, and it would have to tell the writer the result |
| 337620 | An unclean election parts the writer from its standby, and a failover follows at once. The new writer compacts away all below the cut, and a replica that was copied after that leads. It knows no epoch there, so the old writer's records count as shared, and are dropped for a new copy | The cut's epoch shows that the logs differ, but not from where. The whole log would have to go to quarantine, which can stall a rejoin |
| 314053 | Kafka's own. A follower with a new disk fetches a transaction's first batch. Its next leader has compacted away both that and the marker, so the transaction stays open there | It is the missed tombstone of 299517, with a marker. That stock Kafka does the same is inferred from the schedule, and was not run |
