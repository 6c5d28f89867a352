# The last independent check of 0.5.0

A model that wrote no product code took the promises from the brief and [the manual](../docs/guarantees.md), recorded what clients sent and got back while nodes failed, and checked the record against each.
It follows [the third check](third-check-0.5.md), and goes on with its numbering of finds. Other work shared the 32 cores, so no time here is a measurement.

## The promises

The drills check each of these with the project's checker. The random load has a second one, kept outside the repository, which reads every replica's segment files itself.
Its clients are Java 4.4, Java 3.9 and librdkafka: idempotent and transactional producers, members of both protocols, `assign()` readers, direct readers of both clusters, and nine pipelines. Topics are made, grown and trimmed throughout.

| | Promise | The random load requires | Planted in a real record, and caught |
|---|---|---|---|
| P1 | Offset N is the same record on both clusters. A failover keeps a prefix and reports its cut. A switchover loses nothing | All replicas are equal. Each acknowledged record is at its offset, or beyond the cut and named by `lost` | A lost record; a replica that differs |
| P2 | At most one cluster takes writes | Probes of both clusters change sides no more often than the generation rises | An acknowledgement by the standby |
| P3 | Consumers skip and reorder nothing | Each group reads every record, and first reads are in order. Each input has its result | A skipped read; two swapped reads |
| P4 | A retry makes no duplicate, and no new record is taken for one | Each record is stored once, in its producer's order. No send fails | A duplicate; two swapped records |
| P5 | Transactions are whole, and one that is open at a failover is aborted and never seen | None is torn, open, or visible though aborted. Exactly-once results are single | A commit marker turned into an abort |
| P6 | A suffix is reported and quarantined, and never comes back | What is gone is in `lost` and in the export, and not in the log | Records left out of `lost` |
| P7 | A lossless failover contradicts no answer, and any other needs consent | Nothing that was acknowledged, committed or read is gone, and `lost` is 0 and complete | A read of a record that no log has |

It does not check share groups, Streams, permissions or unclean elections.

## On the final code

**The check did not pass. None of the six `chaos-small` drills passed, and two drills reported broken promises.** Everything ran on 89b2fea9, on seeds that were fixed beforehand. Nothing was run again.

I started five sandboxes at once, beside other work, which was too many. The load reached 717, so the drills took longer and wrote more, and they filled the disk at about 23:33.
I had seen it down to 13 GB, and let them go on. That may also have spoilt other runs on this machine until 23:47.

| Seed | What | Mean load | Lossless, lossy failovers | Outcome |
|---|---|---|---|---|
| 8001 | `chaos-small` | 484 | 3, 0 | **Failed:** P3's `no-reread-below-commit` and `no-fatal-error`, 22 times each |
| 8002 | `chaos-small` | 231 | | Spoilt by the full disk. No verdict |
| 8003 | `chaos-small` | 291 | | The same, before its first step |
| 8004 | `chaos-small`, secured | 380 | | Spoilt too. Its first failover, with the standby paused at the seal, needed the flag and was then lossless |
| 8005 | `chaos-small`, secured | 381 | | **Failed** before its first step: the light producers were not all at work within three minutes |
| 8006 | `chaos-small`, Kafka 4.3 | 521 | | **Failed** in the same way |
| 8007 | `main-job`, librdkafka | 29 | 1, 0 | Passed |
| 8008 | `power-loss` | 521 | 5, 0 | **Failed:** P1's `epochs-filed`, once |
| 8009 | Random load, sync: 1 switchover, 6 faults | About 500 | 3, 0 | No promise broke, in 119,733 acknowledgements. Three librdkafka members lost their partitions as a switchover was taken back |
| 8010 | Random load, async: 1 switchover, 4 faults | About 500 | 0, 1 | **Inconclusive** |

- **8001.** Groups were told 22 times that their offsets were outside the log, and read again from offset 0. The seven that I looked at fell within the writer's two unclean elections, with commits from
  8 s after that step began. The drill excuses this only inside a partition's tear.
  In the one partition that I traced, the first ordered election cut the log from 618 to 602, and it still ended there at the second. So its commit of 610 really was beyond the end, and the answer was true. Why the checker did not excuse it, and the other 21, are not traced.
- **8008.** On one replica of the cluster's own `__transaction_state-1`, the file of epochs has epoch 3145729 begin at 378, where its records and the other two replicas' files say 167.
  A loss of power had cut that replica to 378, and 5 s later Kafka logged that the new entry displaced conflicting ones. No other rule broke. What made that entry is not traced.
- **8005 and 8006.** By reading, a light producer asks for its ID only when a connection has room beside the others' writes, so an overloaded machine can starve it. That is a guess.
  Brokers also logged a few errors in appends to the ledger topic, which I did not examine before I deleted those logs to free the disk.
- **8010.** Starting the old writer took most of my script's 120 s, and its one `rejoin` was refused during a fault. With no rejoin there was no quarantine, and the checker took the deposed cluster for the writer.
  Checked against the real writer, nothing is doubled, torn, out of order or at another offset. P6 could not be judged, nor the 565 acknowledged records that were gone.
  One librdkafka pipeline stopped for good at the switchover, while a broker was being restarted. That is not traced.

So the final code has no whole asynchronous record, and no drill with a verdict on a secured pair or on Kafka 4.3.
Next, trace 8001 and 8008. Then run all ten again, at most two at a time on 32 cores, and allow 17 GB of disk for each `chaos-small`.

## Earlier in the day

| Seed | What | Commit | Lossless, lossy failovers | Outcome |
|---|---|---|---|---|
| 8101 | `chaos-small`, secured | 19e095a5 | | Stopped by me in its first switchover, at a load of 425 |
| 8102 | `chaos-small`, Kafka 4.3 | 7a258de4 | 3, 0 | Passed |
| 8103 | `main-job`, librdkafka | 784a048b | 1, 0 | Passed |
| 8104 | `power-loss`, two rounds | ffa69927 | 2, 0 | Passed |
| 8201 | Random load, sync: 2 switchovers, 11 faults | 19e095a5 | 4, 1 | No complaint, in 205,309 acknowledgements |
| 8202 | Random load, async: 3 switchovers, 19 faults | ef67d2a8 | 0, 7 | **Find 31.** The rest is below |
| 8203 | Random load, sync: 8 switchovers, each with a freeze or a death | ffa69927 | | Three were taken back and one given up. Nothing was lost. **One librdkafka member stopped for good** |

The other complaints about 8202:

- A plain pipeline on `assign()` lost three results at a lossy failover, which is [known](bugs/own-positions.md).
- Two acknowledged records were in no quarantine, since the old writer had deleted them. `lost` said so, and named the partition.
- After a loss of power, three records of an acknowledged commit were exported as open. `lost` said that it was incomplete, and that this producer may have committed.
  The checker had not expected it to be incomplete, since the command that cut the power took over its 5 s. That window now lasts until the next order.

The member of 8203 had just heard of leaders that were frozen, and that left the list of brokers at the take-back. It sent no more heartbeats. That fits [the client's deadlock](bugs/librdkafka-locks-up-at-a-dead-leader.md), but no stacks were taken.

## Attempts that nobody had made

**Two witnesses.** Each cluster reached two real witnesses through a switchboard. The [pin](pinning-the-witness.md) was caught at one of the three steps of its change, or at rest.
The clusters were then sent to different witnesses, or to both at random, behind a cut line, at times with the writer's controller frozen. Failovers were ordered with every flag but the operator's word.

Of 17 rounds, 12 synchronous on 19e095a5 and 5 asynchronous on 979b586b, 13 were refused and 4 failed over. The old writer was then offered each witness in turn, and an emptied one.
It took no write that was sent after the new writer's first acknowledgement. The first run ended after three rounds, through an error of my script.

A witness has no disk to restore. By reading, one that is put back to a snapshot of its memory keeps its boot ID and forgets a seal, and so voids P2. That was not staged.

**A standby that loses power as the writer dies.** Topics had one, two and three replicas, where there were three brokers. Failovers without the flag were ordered throughout. Each story ran once.

| What the standby lost | Commit | Outcome |
|---|---|---|
| All of its power | ef67d2a8 | Needed the flag. Six short partitions stayed closed |
| Two of three brokers' power, and one was then restarted cleanly | 19e095a5 | Needed the flag. Three stayed closed |
| Each broker's power in turn | ef67d2a8 | Needed the flag. Two stayed closed |
| One broker's disk | 19e095a5 | The same |
| All of its power, after a lossless verdict and before the opening | 19e095a5 | The verdict was retracted, and every partition stayed closed |
| Two brokers' power, at that moment | 19e095a5 | Retracted. Their six partitions stayed closed, and the others lost nothing |
| All of its power, 0, 6 and 16 s after the opening | 19e095a5 | **Partitions reopened short**, by 388 to 556 of the probe's records. The verdict was retracted, and `lost` named at least as many |
| Two brokers' power, 5 s after the opening | 19e095a5 | **Find 30** |

While a partition is closed the rejoin waits, and `lost` says that it is incomplete. I opened none by hand, so the first six stories end there.

**Readers of the old writer's direct listener,** through four lossless failovers and rejoins on ef67d2a8. Two left suffixes, in 5 and 60 partitions. No reader got a record that the new writer lacked.
That build already had [the mend](bugs/suffix-read-as-a-rejoin-begins.md), and the race is rare, so this does not show that the mend was needed.

## Finds

| | What | State |
|---|---|---|
| 30 | After a lossless failover, all replicas of some partitions on the new writer lost power. 484 records that the old writer had acknowledged were gone. `lost` said 0 and complete, and that no client had been told of the only copy | The answer is mended in 7a258de4. **[The loss is open](bugs/lost-below-the-cut.md):** such a partition still reopens below its cut, and tears transactions until a replay |
| 31 | An old writer appended a batch, refused it, acknowledged the next, and died. After the lossy failover, three Java producers repeated it for 120 s, and 681 sends expired | [Mended](bugs/retry-below-an-acknowledged-batch.md) in bc39a842, as I proposed |
| 32 | By reading: that mend lets a copy that was delayed on an old connection cross after its client has renumbered the batch, which stores it twice | Mended in 7ceafddb |

After 7a258de4, one broker of the new writer lost power under transfers. 213 acknowledged records were gone, and 40 transfers torn. `lost` named 214. A replay made all whole, with nothing twice and nothing aborted in view, and a second wrote nothing.

That story was not repeated after a566f45d changed how such commits are counted.

I read the changes of product code from 19e095a5 to 89b2fea9, but not the deleted files of tiered storage. Besides find 32, that gave two remarks, both taken up:

- A deletion reopened all of its topics if one of them failed, so a write could still slip into a deleted one (c8acce62).
- A disk counted as nearly full with a third of its room left, which the tests' own machine could reach (2e34da4b).

## Replaced tests

Each was read, and none was run.

| Test | Verdict |
|---|---|
| `deleted_at_a_point.py` (3154f215), `own_groups.py` (57e31173), `slowed_until_level.py` (5a2148b6) | Stricter. They are no longer expected failures |
| `share_acknowledgements.py` (60f9524c) | As strict. A race in its staging was then mended |
| `LatenessTest`, `SlowOrLostTest` (f1167b6e) | As strict for the new rule, by which one stuck copy stalls its writers for 10 s and not 4 |
| `OverloadTest` (5a2148b6); `OneWriterIT` (38fe7488); `new_writer_loses_power.py` (24d8918c) | As strict |
| The drill's shards (d7f4c62b), and its rejoin after a take-back (89b652fd, ffa69927) | As strict |
| `SimStamps` (98e84d0c) | Stricter. The third check had found it too loose |
| `SimSchedule` (6382bae6); `export_and_apply.py` (2a7142e6) | Stricter |
| `SimReceipts` (8f7f2ad4) | **Looser,** rightly: P7 leaves out a topic that never joined. It also excuses, until that withdrawal, a topic that was joining beside it |
| `SimPauses` | New. Its two narrowings leave out only drivers that cannot act |
| The tiered drill (981e9e41, 0e3d31bd) | **Looser,** after it had failed: another workload for its pipeline, two more excused errors, and no limit on the whole wait for uploads. I read the second only after it had landed. Tiered topics are now refused |
| `LinkRulesTest`, `LinkLifeIT` (a3241d3e) | As strict for that refusal |
