# The independent check of 0.5.0

A model that wrote no product code took the promises from the brief and docs/guarantees.md, recorded what clients sent and got back
while nodes failed, and checked the record against each. It did write the drill's [check of P7](checking-lossless-failovers.md).
A [second check](#the-second-check-may-sync-be-the-default), at the end, has the later state. The tests that were replaced are in [their own list](replaced-tests-0.5.md).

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
| `chaos-small` on the last code, added before their runs | 6009, 6010 |

Exploratory drills take seeds in order from 6101, and the random load from 6201. A failed seed is run again only after a mend, and both runs are listed.

### Does the drill test each promise?

By reading, each of P1 to P7 has rules that compare clients' answers with both final logs, and a unit test plants a violation of them. The drill does not show:

| Promise | Gap | Covered by |
|---|---|---|
| P7 just after a switchover | Each step waits for `zero-loss` first | The random load's new step, below |
| P7 for topics, settings and permissions | The drill changes none | The cases; the random load makes and grows topics |
| P1 to P3 on a restored writer, and in a first copy | No such step | The stories below |
| P7's "the replay writes nothing" | Not judged in a run with an unclean election, so in no `chaos-small` | `power-loss`, `main-job` |
| A healthy link's failover is lossless | One in a run is enough | Counted by hand: every failover that the drill had not harmed first was |
| The state does not flap | No rule | Nothing; see below |

### The drills

All are synchronous. The load is the machine's mean, on 32 cores, so no time here is a measurement.

| Seed | Profile | Commit | Load | Lossless, lossy failovers | Outcome |
|---|---|---|---|---|---|
| 6101 | `chaos-small`, Kafka 4.3 | 238cfea3 | 153 | 2, 1 | **Failed**: finds 15, 17 and 18 |
| 6102 | `power-loss` | d479cfec | 167 | 5, 0 | Passed |
| 6103 | `chaos-small`, secured | e1536579 | 293 | | I ended it after 6 minutes, unchecked, to make room |
| 6001 | `chaos-small` | 7cb237ff | 204 | 2, 1 | **Failed**: finds 15 and 16 |
| 6002 | `chaos-small` | 7cb237ff | 225 | 2, 1 | **Failed**: find 15 |
| 6007 | `main-job`, librdkafka | e1536579 | 189 | 1, 0 | Passed |
| 6008 | `power-loss` | e1536579 | 265 | 5, 0 | Passed |
| 6004 | `chaos-small`, secured | b5d33c77 | 187 | 0, 0 | **Failed** at its second step: finds 19 and 20 |
| 6001, after the mends | `chaos-small` | b5d33c77 | 223 | 2, 1 | Passed |
| 6002, after the mends | `chaos-small` | d732c532 | 233 | 2, 1 | Passed |
| 6006 | `chaos-small`, Kafka 4.3 | d732c532 | 231 | 2, 1 | Passed |
| 6003 | `chaos-small` | 60f6d7da | 178 | 2, 1 | Passed |
| 6004, 6005 | `chaos-small`, secured | aaf7339d | | | I ended both within seconds, since that build lacked find 20's mend |
| 6004, after the mends | `chaos-small`, secured | f2296306 | 168 | 3, 0 | Passed |
| 6005 | `chaos-small`, secured | f2296306 | 165 | 2, 1 | Passed |
| 6009 | `chaos-small` | a5c4d383 | 259 | 3, 0 | Passed |
| 6010 | `chaos-small` | a5c4d383 | 256 | 2, 1 | **Failed**: find 24 |

Of the two seeds on the last code, one failed. The first eight have all passed: five at their first whole run, and three after a mend. They did so on five different commits. Each lossy failover followed a step that harms the link on purpose, and was
refused first. In the passing runs of 6001 to 6006, the new sweep aborted 6 to 13 hanging transactions each, so find 15's mend was at work. The early fencing of a standby's broker struck four times, each time under a fault.

Two things broke no rule:

- Those six runs degraded 7 to 14 times each, and 1 to 5 of those were over 5 s from any fault or flip. The machine was overloaded, so that says nothing of a quiet one.
- After a silent failover, half of the transactional producers took 20 s in seeds 6002 and 6003, where the last write took 9 to 15 s. Not traced.

### Finds

| | What | State |
|---|---|---|
| 15 | A lossless failover reported a hanging transaction as aborted, and wrote no marker. Its producer's next commit made it visible | [Mended](bugs/hanging-at-a-lossless-failover.md) in b5d33c77 |
| 16 | A version 1 write raced its own abort marker after the opening, and Kafka logged `InvalidTxnStateException` | Mended in b5d33c77, with no case. Seen once, and not since |
| 17 | The drill blamed a failover for the gap that an unclean election had left in a producer's sequence | [The rule was wrong](replaced-tests-0.5.md) |
| 18 | The drill wanted records in the quarantine of a standby that had never received them | The same. With both mended, seed 6101's record shows only find 15 |
| 19 | The drill made no logins on a secured region that it had installed again | Mended in the drill |
| 20 | Such a region refused applications' logins, which is fatal to a Java client, also one that lists the healthy writer | [Mended](bugs/login-at-a-rebuilt-region.md) in 4051047c |
| 21 | All of a drill's or a Java test's nodes got the CPU of one node of a case, since Linux shares it among sessions. I first asked for `nice`, which does nothing between them | Mended in 1750d298 |
| 22 | A librdkafka member on the consumer protocol stopped reading for good, with no error, when the new writer died 50 ms after a switchover | [A deadlock in that client](bugs/librdkafka-locks-up-at-a-dead-leader.md), traced by the [third check](third-check-0.5.md) |
| 23 | A take-back before the new writer's first lease loses nothing, but reported `lossless: false` and no doubt | Seen on e1536579, and not tried again |
| 24 | A switchover whose new driver lost its disk dropped groups' members, which then read records twice | [Open](bugs/members-lost-at-a-switchover.md) |

### The random load and the stories

The random load got a step that kills or freezes the new writer 0 to 2 s after a switchover has opened it.

| Commit | Run | Outcome |
|---|---|---|
| 7cb237ff | Seed 6201: six such deaths, one broker a side | All lossless without a flag, and nothing lost. **Failed**: find 22 |
| e1536579 | Seed 6202: four | Nothing lost. **Failed**: find 23 |
| a5c4d383 | Seed 6203, 2 x 3 brokers: one such death, a kill and two isolations | Passed: four lossless failovers, 104,727 acknowledged records |

In the stories on old metadata a writer has told clients of 60 records and offset 60, and goes back to 20. Watchers keep asking for its end and the offset, read at 50, and write.

| Commit | Story | Outcome |
|---|---|---|
| 238cfea3 | A backup of files, isolated, in both modes | No old answer, even before the rule was built: a broker notices copied files |
| a5c4d383 | Volumes rolled back in place: with the line cut and a new witness; with the standby dead; with both restarted, and a second start; only the broker's, with the line cut | No old answer, and the standby kept everything |
| 238cfea3, 006c4974 | Seven whole restarts in a row, with the standby or the witness down too | No operator, and nothing lost |
| a5c4d383 | Seed 6301: four flips in first copies, with probes on both clusters | No loss and no second writer. Two failovers were lossless and their rejoins left the topics behind. One switchover waited for the join, and one was refused while `link alter` still ran |

Eleven more starts of these scripts showed nothing: librdkafka's admin client crashed in four, four found their ports in use, two had errors of mine, and I ended one.

### What is left

1. Mend find 24, and run seed 6010 again. Trace find 22, with librdkafka's debug log.
2. Run the counted seeds on one commit and a quiet machine, and add a rule that a link does not degrade without a fault.
3. Not run: any asynchronous drill on this code, a switchover that leaves topics behind, a restored standby's permissions, and two links.
4. The commit "Report the drill's figures as their targets define them" is not in this release. It times flips from the order, and adds an `outage` step and figures for losses, stalls and the time to be
   protected again. Its unit tests pass, but it has never run on processes. Its `Sandbox` flags are written twice, and it does not count lost offsets.
