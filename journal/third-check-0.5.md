# The third independent check of 0.5.0

A model that wrote no product code took the promises from the brief and the manual, recorded what clients sent and got back while nodes failed, and checked the record against each.
It follows [the first two](independent-check-0.5.md), and goes on with their numbering of finds. The code changed throughout, so each run names its commit. **No drill ran on the final code.**
Other work shared the 32 cores, so no time here is a measurement.

| Promise | Checked by |
|---|---|
| P1 to P6 | Every drill, and the random load |
| P7 | The synchronous ones |
| The standby is the last replica; old metadata serves nobody; a standby that lost power | New steps of the random load |
| `lost` is complete only on proof | Its answer after each of those failovers |
| Topics enter and leave at a point; old producer IDs | One story |
| The witness's pin | Only in passing: the drills' wiped witnesses, and one refused failover |
| A rehearsal leaves production alone; a disarmed writer needs nobody | Each done from its page of the manual |

## Drills

The seeds were written down before any ran: 7001 to 7014, with every third asynchronous. Time ran out after 7007.

| Seed | Profile | Mode | Commit | Mean load | Lossless, lossy failovers | Outcome |
|---|---|---|---|---|---|---|
| 7001 | `reference`, with other steps: three dead brokers and an `outage` | sync | badc8761 with the new figures | 133 | 2, 0 | Passed |
| 7002 | `chaos-small` | async | The same | 117 | 0, 3 | Passed |
| 7003 | `chaos-small`, secured | sync | d187f687 | 152 | 2, 1 | Passed |
| 6010, after find 24's mend | `chaos-small` | sync | 3bc24967 | 295 | 2, 1 | Passed |
| 7004 | `main-job`, librdkafka | sync | a5ac0e60 | 270 | 1, 0 | Passed |
| 7005 | `main-job`, librdkafka | async | 14cb3fd1 | 253 | 0, 1 | Passed |
| 7006 | `power-loss` | sync | a7870c5e | 329 | 5, 0 | Passed |
| 7007 | `chaos-small`, Kafka 4.3 | sync | 126b7ee6 | 191 | 3, 0 | Passed |

Only 7007, and seed 7205 below, had the faster transactions. Neither logged an `InvalidTxnStateException` or a marker that failed for good.

The drill now reports its figures as the targets define them. `unclean_truncated_s` passed its unit test and never showed in a run, since it looked in the logs for the words of a history event.
It showed in 7007, after that was mended.

## The random load

Java and librdkafka clients on a synchronous link, with changes of topics throughout. The steps were chosen, and the seed drew their moments. A script then does what `status` advises.
No run ended with a clean check, so each complaint is accounted for. Sends that expired in an outage of over 120 s are left out; the slow script caused those outages.

| Seed | Commit | Steps that ran | Outcome |
|---|---|---|---|
| 7201 | 4f2aac8f | Either region loses power in a switchover, three times. The writer loses power, and is restarted cleanly behind a cut line | **Failed**: find 25. No acknowledged record was gone |
| 7201, after the mend | 3bc24967 | The same | **Find 26.** At a load of 300 the last switchover was taken back, so it never reached find 25. After the lossy failover `lost` named one transaction in part and left out two commits, and said that it was incomplete |
| 7202 | b4404e4f | A hot backup returns: of the writer, of the standby, and of a writer two flips ago | **Find 26**, and then **inconclusive**. The last ends in the manual's `stalemate`, whose advice my script lacked |
| 7203 | a5ac0e60 | A maintenance. An armed backup of a disarmed standby, behind a cut line. `link disarm` races three flips. A disarmed writer loses power | No loss and no second writer. No gap in writes passed 1.5 s until the loss of power, after which `lost` was rightly incomplete. Find 27 |
| 7204 | 14cb3fd1 | Find 25's story. Eleven more switchovers, some aborting transactions, most with a death or a pause in or just after them | Four lossless failovers, and nothing lost. In the first story's outage of 80 s, Kafka's own timeouts fenced four producers, and three members lost their partitions |
| 7205 | 126b7ee6 | An isolated writer; one that dies with a broker cut off; a death after a switchover; two restored writers | **Find 26 again.** Two lossless failovers lost nothing. The rest is below |

In 7205 the two failovers from restored writers were lossy, and took back 34 committed records that `lost` does not name. Each lies in a transaction that the failover's report lists as aborted, and `lost` was incomplete.
One key's last value and the reads of such records went with them. A pipeline on `assign()` lost two results at the third lossy failover, which is [known](bugs/own-positions.md).
The last failover needed the operator's word, since the witness had restarted. I gave it by hand, too late for the script, which explains its complaints of a missing flag, an uncounted flip and no standby.

## Stories

| Story | Commit | Outcome |
|---|---|---|
| 128 librdkafka members, and a new writer that dies after 50 ms | badc8761 | Three stopped: find 22 |
| A rehearsal under transfers. The clone is written, trimmed and loses a topic, and production fails over meanwhile | ecf4d4e1 | The clone's transfers were whole, and production kept all 672. Find 27 |
| A standby that has issued a producer ID crashes, loses power, and is linked under another name | 126b7ee6 | Refused each time without the operator's word |
| Under transactions, two topics leave the link and return. A third is deleted, and the writer is killed | 126b7ee6 | All whole, and nothing acknowledged was gone. The deleted topic stayed so, and was restored whole |
| Tiered topics under transfers. A lossy failover with the standby's store dead, and a rejoin whose suffix is remote, with 30% of its store's calls failing | 2ae0623f | **Failed**: find 28 |
| The same, with the store well after 20 s. Then a wiped broker and a lossless failover back | 2ae0623f | Both copies equal, with nothing torn or aborted in view. `lost` named exactly the 968 records that the lossy failover took |
| A migration under transfers and commits. The new cluster loses power while it copies, and again just after the cut-over, where I had aimed at its middle | 2ae0623f | **Failed**: find 29 |
| The same, with the second loss while the source's transactions drain | 2ae0623f | All whole, the offset exact, and one writer |

The migrations' source was an unlinked cluster that had the agent. The stories on producer IDs and on leaving topics took four starts, through errors of mine. In the first the writer had issued no ID, so nothing was refused. In the next two `link alter` rightly refused to drop topics that were in use.

## Finds

| | What | State |
|---|---|---|
| 22 | A librdkafka member stopped for good | [A deadlock in that client](bugs/librdkafka-locks-up-at-a-dead-leader.md). Consumers stop on stock Kafka too |
| 25 | The new writer lost power during its promotion. The old one truncated its shadows of the transaction log with nobody's word, and then failed over "without loss" to stale commits. Three transactions stayed open, and the rejoin never ended | Mended in 3bc24967. The story passed in 7204 |
| 26 | A writer that returns short or restored degrades its link over a change of topics, which the standby cannot confirm. The advised failover is then lossy, and takes back acknowledged records that the standby had | d91857a7 mended it only for a broker that leads a log in doubt, and 2ae0623f for the rest. `by-hand/change_on_a_restored_writer.py` fails on 126b7ee6, and passed twice on that |
| 27 | `status` did not name a running rehearsal, and a disarmed link's refusal advised the operator's word while the writer lived. Seven smaller flaws of messages and pages | Their author changed them; not tried again |
| 28 | One failed call of the store fails a whole attempt to quarantine a remote suffix. After 300 s and 56 attempts, one of three partitions had still not rejoined | Mended: each read is retried. The same story then passed once, and `lost` was exact |
| 29 | A loss of power 1 s after a migration's cut-over took 166 records and 54 commits that the source still had, and tore 14 transactions. `migrate status` saw nothing. Kafka does not sync its own writes either, but the manual promised more | Mended: the copies are synced before they open. The same story then passed once |

Two older failures were traced, and neither was the product's:

- `read-before-expiry` [on separate machines](synchronous-on-separate-machines.md), by reading. The region was away for 82 s, where the profile means 15 and keeps records for 45. The checker rightly would not vouch for
  what expired meanwhile. It would also have failed P1 had any record gone early, and did not.
- `RunningClientsIT` once saw kafka-python repeat six records. [Its iterator does that](bugs/clients-that-lose-their-coordinator.md) with no fault, which fits, but that run kept no client's log.

## Replaced tests

Each was read, and none was run.

| Test | Verdict |
|---|---|
| `SynchronousTest` and `failover_after_a_switchover.py` (c8cfc85b) | As strict. A refusal became an asserted lossless failover |
| `SynchronousTest` and `SimNetwork` (88bf3686); `SimReceipts` (184b8ff7) | As strict; stricter |
| `MonitoringFilesTest` (c50bede8); `LinkLifeIT` (3d62dee0) | As strict |
| `commit_without_its_marker.py` (a5ac0e60) | Stricter |
| `LatenessTest` (14cb3fd1) | As strict for the new rule |
| `SimStamps` (9ac58be1) | **Looser.** It excuses a restored writer that replaces a standby without a link, even if the witness still knows the later stamp |
| `LinkRulesTest`; `LinkLifeIT` (3ea9a1a1) | As strict; that line now tests only Kafka's own refusal |
| `CoordinatorGateTest` (29b65e2b) | As strict for the new rule. `UncrossedAddingIT` covers a write's adding, and not that of offsets |
| kafka-python's application (82c90b7c) | Mine. Another model found it as strict |

## What is left

1. Run seeds 7008 to 7014 on the final code and a quiet machine: `chaos-small` in both modes, secured too, and an asynchronous `power-loss`. No asynchronous drill has met the faster truncations or transactions.
2. Not tried: slowed producers, two witnesses, a witness that restarts behind a cut line, a standby that loses power as the writer dies, and two links.
