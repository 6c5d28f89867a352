# Tiered storage (not in the product)

[A second attempt](tiered-topics.md) has another design. Main lacks this code, which was last in 56e49ab4. Links refuse tiered topics, as in 0.3.1, since [two of three fresh seeds failed](#why-it-was-taken-out).
The classes, cases and profiles below are that commit's.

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
| 11, async | Ten steps, 1,000 records a second, segments of 1 s | Failed, see below. It took 28 minutes |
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
- **Not traced then** (seed 11). After two unclean elections behind a cut line, the recovery point had not moved within 30 s, when a third election and a failover came. The checker found 6 losses that were too old,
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

## Why it was taken out

The bar was three fresh seeds, chosen beforehand: 8401 to 8403. `tiered-long` is seed 11's profile, and `tiered` the lighter one. The machine's load was mostly 150 to 400, and about 60 for the last run.
**No run of `tiered-long` has passed.** The fresh seeds fell back to `tiered` for want of time, and two failed even that.

| Seed | Profile | Build | Result |
|---|---|---|---|
| 11, async | long | No mend | Stopped after 408 s: the sandbox launched a broker twice |
| 11, async | long | Mend 1 | 31 rereads below a commit, 8,164 inputs without results, and a replica without its head |
| 12, sync | long | Mend 1 | 21,601 inputs without results, and one error line |
| 11, async | long | 1 and 2 | Stopped after a minute, to take the pipeline's change |
| 11 async, 8401 sync | long | 1 and 2 | Uploads outlasted the drill's two minutes, so neither cluster was read. Seed 11 had one error line. The recovery point did come back before the failover |
| 8402, async | light | 1 to 3 | Every promise held |
| 8403, sync, Kafka 4.3.2 | light | 1 to 3 | **The writer could not be read past offset 397 of one partition** |
| 8401, sync | light | 1 to 3 | **The rejoined cluster had a hole, and never became promotable** |

### The two bugs that are open

Both are read from logs and files. Neither was staged again.

**A local segment is freed during its upload** (8403). East had uploaded offsets 383 to 406, and an unclean election truncated it to 397. West kept that history through the failover, so the rejoin brought it back,
and by my reading the old segment counted as whole again. Kafka began to upload the local 397 to 406, while `Uploads#recount` already took those for uploaded. Retention deleted the file 13 ms later.
`LocalTieredStorage` skips a missing file and reports success, so the metadata named a finished segment with no records, and readers got that one. The records were still on west, and the older segment was still in the store.
Another store may fail such an upload, but we ran no other, and stock Kafka frees nothing above its own upload position. The mend would be to let `recount` not pass a segment that this pass has yet to upload.

**A failover undoes a deletion whose remote segments are gone** (8401). East deleted up to 42, with its segments up to 37. West had got to 21. After its crash east started the log at 14, then followed west to 21,
and had nothing from 21 to 38. `check` said `remote-missing`, and nothing copies such a log again. **Mend 3 probably caused this.** The epochs had been cut off at 42, which is how a log finds its start after a crash,
and they ended up beginning at 21. A follower that has just started can seem in sync, and would then take its epochs from an old segment. Without that mend the copy would have started too late, and been copied again.

### What was mended first

| | Bug | Evidence | Test, which failed without it |
|---|---|---|---|
| 1 | An abandoned or throttled stream kept all eight remote reads, the first for up to 90 s | Reading. It was my first guess for seed 11, **and wrong**: the copies were level within about 15 s | `RemoteReadsTest` |
| 2 | A truncated follower's read of its producers queued behind other logs' deletions | It stayed in sync and took no record for 31 s, and the recovery point stood still until it did. That fits the rereads, and the first run's old losses | `MendingTest` |
| 3 | A follower that crashed after a deletion that no other had heard of kept its epochs cut off. Elected, it would have made the deletion real | `head-kept`, for one record | `undone_deletion.py` |

The first run's `OutOfOrderSequenceException`s did not recur, and stay untraced. As I remember Java's client, it fails a batch so only past its delivery timeout.

The sandbox's double launch was no tiered matter, and its mend stays. A process has no command line while `setsid` becomes Java, and a start just after a launch could take it for stopped.
That cause is inferred from two brokers in one log, and no test stages it.

### Changes to the drill

| Change | Why | On stock Kafka 4.4.0 (`stock_tiering.py`) | Read by a second model |
|---|---|---|---|
| The pipeline joins polls while it lags, and so makes fewer transactions | Each moved one segment, and it was ten minutes behind at the end | A remote fetch gave one segment | Yes. It asked for seeds 11 and 12 again, which was not completed |
| A new follower may fail to find its leader's last segment | It asked 0.4 s after the upload | Logged at the third try, with a slowed follower | Yes |
| The wait for local segments to go lasts while any do | Uploads took 0.6 s each, with up to 327 waiting in a partition | Not run at that load | No |
| A deletion may take the file of an upload | One line | Only the form without epochs was logged | No |

### What did hold

A switchover, a lossless failover and a rejoin made no call of either store, with 5 remote segments and with 200 (`store_calls_in_flips.py`, one run, one broker a side).
On Kafka 4.3 the sandbox needs that release's `kafka-storage` jar with the classifier `test`; `expiry_and_deletion.py` then passed.

### Refusing, or removing

The refusal alone would have left hooks that act on a topic that is tiered after it has left a link, with no test. So the code went too. One piece stays, untested since:
a broker's own client for remote metadata does not count as a producer that must be restarted, because unlinked topics may still be tiered.
`LinkRulesTest` and `LinkLifeIT` expect the refusal again, as in 0.3.1.

## What is left

To bring it back, undo mend 3 and find another way, mend the upload, and then run `tiered-long` on seeds 11, 12 and 8401 to 8403. Each full run found something new, so the log simulation should get a remote tier first.

1. No object store has been run, nor a secured tiered sandbox. No rate or flip time was measured. A replay reads one remote segment a round, and took about ten minutes with segments of one second.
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
