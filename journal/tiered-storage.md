# Tiered storage

## The problem

At 2 GB/s a day is 170 TB, so large users keep most of each log in a remote store, and links refused such topics. With the refusal simply removed, an earlier trial lost 700 of 1,700
records at a rejoin, unnoticed. Kafka's tiering assumes that a leader's log only grows, and that nothing below the local start is ever truncated. A link breaks both.

## The rule

A remote segment counts only as far as its epochs are the log's, and Kafka gets only those that count whole (`core.mirror.RemoteCover`). No truncation waits for the store.

| Part | Class |
|---|---|
| What Kafka sees of the remote metadata | `tiered.SegmentView`, put around its plug-in |
| What counts as uploaded: whole segments without a gap. An upload that a truncation overlaps never finishes | `tiered.Uploads` |
| A truncation below the local start keeps the start and the epochs | `tiered.DeepTruncations` |
| Such a replica takes no append until it knows its producers | `log.UnknownProducers` |
| Afterwards: the producers' state, a new segment for what the cut left of one, and deleting the old ones | `tiered.Mender`, `tiered.Remnant` |
| Lost metadata is no deletion, so the standby stays [the last replica](last-replica.md) | `tiered.RemoteStarts` |
| The agent's own reads | `log.Batches#read`, then `log.RemoteTier` |
| The mirror's reads | `feed.RemoteReads` |
| Kept and restored topics | `core.sync.Ancestors`, `tiered.Families` |

## Options

| Option | Why not |
|---|---|
| Only reset the upload position at a truncation | The segment across the cut is still served, with its suffix and its index of aborts. And Kafka's position is the highest offset of an epoch, so a copy that restarts lower would free what it never uploaded |
| Free only what the standby has confirmed | An absent standby fills the writer's disks, and unclean elections truncate below the local start anyway |
| Download the segment across the cut, then truncate as usual | Truncations run on the metadata thread too, and at start, before the remote metadata is loaded |
| Serve that segment clipped | Its indexes and snapshot would need clipping too, a new follower has no epochs to clip by, and the suffix would return with the agent's removal |
| Copy a log again after such a truncation | Days, at this size |
| Copy a deleted topic's segments to the new ID | The same. The price of the note instead is that those segments need the agent |
| Let the stream use Kafka's remote fetch | By Kafka's source it holds the whole answer, and gives up after 500 ms. With background reads, live writes on a synchronous link took 59 ms, at most 117, while each call of the store took 2 s (a 40 ms line, one run) |
| Read a quarter of an answer at a time from the store | Built first. It got 200 KB for each call, since answers grow only while they are full. A read is now 4 MiB, and serves several answers |
| Upload only up to the recovery point, as the hooked stable offset did by itself | A first copy of a transactional topic has no point, and would have to fit the disks |

## What the drill found

All ran on one machine with a load of 140 to 400. The seeds 7301 to 7303 were chosen beforehand.

| Seed | Profile | Result |
|---|---|---|
| 11, async | Ten steps, 1,000 records a second, segments of 1 s | Failed, see below. It took 28 minutes, and **was not run again** |
| 7301, sync | Five steps, 300 records a second, segments of 1 s | Failed: its rejoin hung |
| 7302, async | The present one | Stopped after a minute, to take that mend |
| 7301 sync, 7302 async, 7303 sync | The present one: as before, with segments of 4 s | Every promise held, on one build. Their failovers were all lossy |

- **An aborted record was shown as committed** (seed 11). A new follower fetches the producer snapshot at its local start, and Kafka then deletes it with the empty one of the same name.
  The follower files no abort, and uploads that index once it leads. Stock Kafka 4.4.0 does the same: `CONTROL=1 tiered/new_follower.py`. A linked replica now fetches the snapshot again.
  Segments that were uploaded before the link can still have such an index.
- **A rejoin hung** (7301). A crash had taken a log's start and high watermark back below its local start. Kafka refused the right start, and by my reading the rejoin then looked for deleted records. The watermark is now raised with it.
  The segments grew between that run and the passing one, and no test of its own stages this.
- **A pipeline left 14,109 inputs without results** (seed 11). It wrote about 1,500 results a minute for 2,300 inputs throughout. My reading is that a remote fetch gives one segment, so each of its transactions moved one second of input.
  That is why segments are now 4 s.
- **Not traced** (seed 11). After two unclean elections behind a cut line, the recovery point had not moved within 30 s, when a third election and a failover came. The checker found 6 losses that were too old,
  26 rereads below a commit, and 21 `OutOfOrderSequenceException`s at producers. Remote reads were then 20 times smaller, and the search for a late retry was only local. Both have changed.

## Mended after the drills

The three seeds were not run again with these. `restored_writer.py`, `uploaded_suffix.py` and `new_follower.py` passed once more.

- **A rejoin starved** while its store failed 30% of calls, since one failure began a partition's quarantine again. A read is now tried eight times.
  The script that found it had not finished its rejoin in 300 s; the restart and the rejoin then took 28 s, in one run. No case in the suite stages that rate.
- **Only the leader that truncated knew that a purge was due**, unless the writer was suspected of a restore. Its successor could have taken old segments for the writer's records.
  A `purge.*` note is now stored before the truncation. `restored_writer.py` was seen to write and remove it; no test changes the leader in between. The note of a topic that is deleted meanwhile stays.
- **A replica that had yet to read its producers** gave a stable offset as if no transaction were open. It now gives its log's start. This was found by reading, and has no test.

## Tests

| Case in `tiered/` | Passes | Seen to fail |
|---|---|---|
| `uploaded_suffix.py` | 2 | Without remote reads, its rejoin hung |
| `first_copy.py` | 3 | While a first copy was kept local |
| `restored_writer.py` | 2 | Without remote reads |
| `new_follower.py` | 1 | On stock Kafka |
| `expiry_and_deletion.py`, `last_replica.py` | 2 each | Never run without their fixes |

`LinkRulesTest` now expects the refusal only beside an earlier release; a second model found it as strict. `LinkLifeIT` now expects Kafka's own refusal on a cluster without a store.
That model noted that nothing then tests the controller's refusal beside an earlier release, and that the drill's reading of the store's folder cannot see a suffix that is served. Its consumers and the first case can.
`ArchitectureTest` lets the sandbox's plug-in use Kafka's interface for those.

## What is left

First run seed 11 again with `steps = switchover, unclean-election, failover-isolated, rejoin, fault, unclean-elections, failover-lagging|failover-unclean, rejoin, fault, switchover`, and trace what remains.

1. No object store has been run, nor Kafka 4.3 beyond `check-kafka`, nor a secured tiered sandbox. No rate or flip time was measured. Flips are only shown to make no call of a hanging store.
2. A remote suffix goes to the quarantine topic, on local disks. Hours of it would not fit small ones. It could stay in the store, under a note like a kept topic's.
3. A suffix that lies in lost remote metadata cannot be saved, and its rejoin waits. A copy with such a hole is reported, but not copied again by itself.
4. One partition's failing store postpones the alignment of all that are compared with the same broker, after a restore. At a rejoin, a hanging one delays their truncation by up to 20 s a read.
5. `Retention` excuses a tiered copy's missing head by whole segments, and up to the local start while the writer's remote metadata loads. A deletion that a failover undid can so stay done on the old writer.
6. `ReplacedCopies` keeps no tiered copy. It would need the epochs of the remote part.
7. Local retention rolls a follower's active segment, which `Truncations#dropBelowLeadersStart` takes for a truncation. Once all its records are deleted, such a follower forgets its producers.
8. A move between disks that a deep truncation overlaps starts again. That is untested, as are share groups, tiering during a migration, and `remote.log.copy.disable`.
9. The log simulation has no remote tier, and the drill's `tiered` profile no loss of power.
10. The drill excuses five kinds of error lines beside tiering. One is the sandbox's own failure, and one includes our refusal to serve a gap. The others are races with deletions, by Kafka's source; stock Kafka was not run for those.
11. Nothing tests tiering beside release 0.3.1: the controller's refusal, or that such a standby is sent no tiering settings.
