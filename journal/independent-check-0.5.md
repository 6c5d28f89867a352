# The independent check of 0.5.0

A model that wrote no product code took the promises from the brief and docs/guarantees.md, recorded what clients sent and got back
while nodes failed, and checked the record against each. It did write the drill's [check of P7](checking-lossless-failovers.md).
The tests that were replaced are in [their own list](replaced-tests-0.5.md).

The code changed throughout, so each run names its commit. Other work shared the 32 cores, at a load of 20 to 300, so no time here is a measurement.
Seeds were taken in order from ranges chosen beforehand: 5001 for the random load, 5101 for `chaos-short`, 5201 for `chaos-small`, 5301 for `main-job`, 5401 for `power-loss`, 5501 for
small profiles. Every run is listed. Left out are five scripts that never started, because their ports were in use.

## Under load

The *random load* is independent of the drill. It has Java and librdkafka clients, transactions, pipelines and changes of topics, on 2 x 3 brokers 40 ms apart, and its checker
parses every replica's segments. For this round it got `acks=1` writers, P7, and steps in which a region crashes and returns.

| Commit | Run | Mode | Seed | Outcome |
|---|---|---|---|---|
| 0baf133c | Random load: 3 switchovers, 1 failover, crashes of both regions, a writer's crash with the standby away | async | 5001 | Passed |
| 08ebf3b3 | `chaos-small` | async | 5201 | **Failed** `no-reread-below-commit` once: a failover undid a commit that was 5.16 s old, where 5 s are allowed. The load was 75. Not traced |
| ea431f5c | Random load: 2 switchovers, 3 failovers, 12 faults | async | 5002 | Passed |
| 5acf2af5 | Small drill with librdkafka: a switchover, 2 lossless failovers | sync | 5501 | **Failed**: finds 2 to 6. Nothing acknowledged was lost |
| 9cb88bc6 | Random load: 6 lossless failovers (isolated twice, automatic, by degrees, power, live writer), 13 faults | sync | 5003 | **Failed**: find 4. Nothing acknowledged or read was lost. The checker also named 203 records, wrongly: it took an automatic failover to begin with the order that fetched its report. With that corrected, the same record names none |
| 66baebc4 | `chaos-small`: 2 lossless failovers, 1 lossy | sync | 5202 | **Failed**: finds 3 to 5, 8 and 9. The drill itself hung before the last rejoin (find 10). Nothing acknowledged was lost |
| ccabaf25 | `power-loss`, 2 rounds | async | 5401 | **Failed**: find 11 |
| c7618df8 | `power-loss`, 2 rounds, again after find 11 was mended | async | 5401 | Passed |
| c7618df8 | `main-job` with librdkafka; `chaos-small` | sync | 5301; 5203 | **Both failed** `steps-done` before their first step: at a load of 370 the link stayed degraded for two minutes. I ended them before their checks |
| c7618df8 | `main-job` with librdkafka: 3 switchovers, 1 lossless failover | sync | 5302 | Passed, at a load of about 100 |
| e1c66f7b | `power-loss`: 5 failovers, all lossless at their first order | sync | 5402 | **Failed**: find 8, twice. Nothing acknowledged was lost |
| e1c66f7b | `chaos-small`: 2 lossless failovers, 1 refused and then lossy | sync | 5204 | **Failed**: find 8, eight times, and find 5. The lossless ones lost nothing acknowledged |
| 4a8440a9 | Random load: the writer's region crashes and opens by itself; it loses power, returns short, and is failed over | sync | 5004 | Find 14. My script lacked `--depose-live-writer`, so I gave that order by hand 83 s late and ended the run. The checker's one complaint, that `lost` is incomplete, comes from that delay: it is the right answer after a loss of power. No acknowledged record of a topic that keeps all was gone |
| 0b221eeb | `chaos-short` | async | 5101 | Passed |
| 0b221eeb | Small secured drill: 1 lossless failover | sync | 5503 | Passed |
| 0b221eeb | Small drill whose witness is wiped in the failover and in the rejoin | sync | 5502 | The failover needed the operator's word, was reported as lossy, and lost 5 acknowledged records. So the run **failed** `failover-lossless`, as it must, and nothing else |

## Single stories

One broker a side. A light load writes with `acks=all` and `acks=1` and commits offsets. After the story the writer is killed, and a failover is ordered without a flag.
If it says lossless, every answer must stand.

| Story | Commit | Outcome |
|---|---|---|
| Nothing | 0fada42e | Lossless, all kept |
| The writer is isolated | 0fada42e; 66baebc4 | **An offset of 170 for 180** (find 1); then lossless, all kept |
| The line is cut and the writer degrades | 0fada42e | Refused |
| The same, and the witness restarts | 5acf2af5 | Refused |
| The standby is restored from a backup; its broker is; it loses power; its disk is emptied | 5acf2af5 | Each refused |
| `--mode async` behind a cut line; `link pause` | 9cb88bc6 | Each refused |
| A false `continue-alone --vouch-peer-dead` | 9cb88bc6 | **Lossless, with 414 of 699 gone** (find 7) |
| A failover of a live, degraded writer | 66baebc4 | Refused, and the writer went on. Later lossless |
| The standby freezes; a topic is made behind a cut line | 66baebc4 | Each refused |
| `--mode async` on an isolated writer | 66baebc4 | Lossless, all kept |
| No witness, and a slow line | efa1f1ab | Refused |
| The writer returns from a loss of power; with an empty disk; from a backup, behind a cut line | 1be0c27e, ccabaf25 | Each lossless, all kept. After the rejoin `lost` says 0 and complete |
| The writer degrades behind a cut line and loses power | 1be0c27e | Refused |
| Two brokers a side and one replica. Only the standby's broker with the copy is emptied, or restored from a cold or a hot backup | c7618df8, e1c66f7b | Each refused |

Three more scripts:

| Script | Commit | Outcome |
|---|---|---|
| Twelve kinds of request behind a cut line, with `--degrade-after never` | 0fada42e; 1be0c27e | **Five changes of topics were answered** (find 1); then none, but reads showed them (find 12) |
| An asynchronous writer returns short. Then a switchover, two `link alter`s, `DeleteRecords`, a new partition and a clean restart | 1be0c27e | The standby kept every record and the offset, the log stayed closed, and the advised failover worked |
| Eight raw connections pipeline 500 mixed requests each, three under a quota, across a cut line | 1be0c27e | Every answer came once and in order, and 1,782 offsets were right |

## Finds

| | What | State |
|---|---|---|
| 1 | The verdict said lossless before the promotion was, and before changes were held | Both were still being built. The same scripts pass now, but for find 12 |
| 2 | An isolated writer kept held writes for their 30 s, so clients took 31 s to move, against 9 s on an asynchronous link | Mended in fdb01e03 |
| 3 | The deposed writer served its unacknowledged suffix as its rejoin began | Mended in fdb01e03 |
| 4 | `lost` named that suffix, and the replay wrote it | Mended in 21585ad8 |
| 5 | The export called transactions aborted that the new writer had committed | [Partly mended](bugs/export-names-finished-commits.md) |
| 6 | A promotion logged an error for offsets in a transaction that it was ending | Mended in e50dd150 |
| 7 | A false word voids the verdict | A stated limit. Since 656e8424 `lost` believes the verdict only if the old writer agrees |
| 8 | After a lossless failover with pending partitions, a version 1 producer had to abort twice | [Open](bugs/version-1-aborts-twice.md). It needs no pending partition |
| 9 | The same failover's report left out a transaction that it aborted | Mended in 5d00b298; not staged again here |
| 10 | The drill asked a returned writer for its log ends, which it now rightly withholds | Mended in the drill |
| 11 | After a region's loss of power, the export printed 1,564 records that both clusters still held | Mended in af3073d9 |
| 12 | Metadata, settings and a log's start show a change that has not been answered, and a lossless failover can undo it | A stated limit |
| 13 | By reading: a change whose answer came after its broker was deposed passed as done | Mended; not staged |
| 14 | A region that returns short degrades its link, so the failover that mends it needs `--accept-loss` | [Open](bugs/short-writer-degrades.md) |

## What this does not show

No finished run found an acknowledged record, commit or offset missing after a lossless failover on 66baebc4 or later, where the operator's word was true.
But the synchronous mode has not met its bar: of `chaos-small`, `power-loss` and `main-job`, only the last has passed.

Not run: a secured `chaos-small`, Kafka 4.3, an asynchronous `chaos-small` after 08ebf3b3,
topics that join or are deleted under load, two links, and the guards on permissions. Commits after 0b221eeb were not run at all.

Next: mend finds 5, 8 and 14, give each a case, and then run six fresh seeds of `chaos-small` on a quiet machine. Watch the one commit of 5.16 s in the asynchronous runs.

## The second check: may `sync` be the default?

Another model, which also wrote no product code, ran these. The seeds were written here before any was run.

| Counted run | Seeds |
|---|---|
| `chaos-small` | 6001, 6002, 6003 |
| `chaos-small`, secured | 6004, 6005 |
| `chaos-small` on Kafka 4.3 | 6006 |
| `main-job` with librdkafka | 6007 |
| `power-loss` | 6008 |

Exploratory drills take seeds in order from 6101, and the random load from 6201. A failed seed is run again only after a mend, and both runs are listed.
