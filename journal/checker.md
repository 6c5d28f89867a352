# The checker: what counts as the truth

**Problem.** A mirror that loses, tears or repeats a record can still report success, and a failover is allowed to lose
some records. A checker has to tell an allowed loss from a broken promise, at 12,000 partitions, without trusting the
product. It was written from the promises and the command line's JSON, without reading the agent or the protocol.

## The truth about the log

| Option | For | Against |
|---|---|---|
| Trust `twinlog verify` and the flip reports | No extra reading | Both clusters can agree and be wrong, and the reports are what is being tested |
| Read the brokers' segment files | Sees every replica and marker | Needs the disks, and does not show what a client is served |
| Stock consumers on each cluster's direct listeners | Works on any pair; shows what the promises speak of | Sees leaders only, and no markers |

We took the third, with `verify` and, in a sandbox, a comparison of the segment files at the end as extras. A fresh scan of both clusters after the load is the truth.
Where retention is too short for that, the readers that ran throughout stand in: one that goes back replaces what it had
read. A record is identified by offset, ID and leader epoch. Without the epoch, a retried record that lands on its old
offset would make a reading from the lost region look like one from the survivor.

An acknowledgement does not say which cluster gave it, so P2 has its own instrument: a producer on each cluster's direct
listeners that never stops and never retries. Only a write *sent* after the other cluster had *acknowledged* one counts
against the promise, so a slow reply cannot raise a false alarm.

Events are variable-length integers in 256 files by partition, so the checker holds one file's worth a thread. Only
transactions and the pipeline's inputs are kept across partitions. Recording runs of records instead of single ones was
considered and not built: at Kestrel's 33 records a second a partition, a poll brings one to three.

## Showing that it can fail

- Unit tests spoil an honest recording in one way each, for every one of P1 to P6.
- On one stock cluster with no agent, given as both east and west (63,709 records, 1,400 transactions, 2,000 producers, 300
  groups), it reported P2, 2,724 times, and nothing else. So Kafka's own behaviour without faults raises no alarm.
- The `torn` profile, seed 1, on a heavily loaded machine:

| | Transactions checked | Torn | Inputs without exactly one result |
|---|---|---|---|
| With the recovery point | 33,510 | 0 | 0 |
| With `jvm_options = -Dtwinlog.test.withoutRecoveryPoint=true` | 8,084 | 119 | 76 |

## What it found, and where it was wrong

- The first `smoke` run broke none of P1 to P6, but consumers on the new group protocol died with
  `GroupIdNotFoundException` at switchovers: their membership had not crossed. A checker of records alone would have passed,
  since the drill starts a dead client again. Fatal client errors are therefore violations.
- Flip time counts partitions and groups, and hid that 9 of 20 producers on the older transaction protocol took 30 to 60 s to
  commit again after a 7 s failover. Kafka's Java sender sleeps for a whole request timeout when it drops a queued
  `AddPartitionsToTxn` after an abortable error. `transactions_resume_s` was added.
- Wrong guess: a light producer could be as strict as librdkafka and take a refused sequence number as fatal. It is built on
  Kafka's network client, so it introduces itself as the Java client and gets that client's answers. It now starts a new
  epoch, as that client does.
- False alarm: a failover listed an aborted transaction from offset 93, where the checker expected 161. An unclean election
  earlier in the run had hit that producer, and the broker counted both as one open transaction. The checker now accepts an
  earlier offset of the same producer, only near an unclean election.
- False alarm, with short retention: the lost region's read-committed reader had seen a commit that the failover undid
  below the cut, and nothing makes a reader go back over that. Its readings now count only where the survivor's agree.
- It caught consumers that never read again after a switchover while producers went on. Their flip time alone looked fine,
  since a group counts as reading at its first record: the rule that every group reads everything found it.
- False alarms at unclean elections: records in flight when a leader was stopped were retried on its successor in another
  order, and the election then brought the first attempts back. And a slow pipeline lost results of inputs from well before
  the fault. Each now has its own narrow allowance, with a test on either side of it.
- Two faults of the drill's own clients looked like broken P3: a light group took a partition's error in an offset fetch for
  "no offset", and a resuming group asked for its offsets while its last commit was under way.
- At 2,000 partitions light groups were 9 to 38 s late after flips, and on a starved machine some never started. Their
  offset fetches queued behind other groups' commits on a shared connection. With those fetches first and one commit in
  flight, the last of 110 light groups was within 0.7 s of the median in six flips of 600 partitions.
- Two figures were wrong at first. The write gap took in an idle partition's silence before the probes began (27.8 s), and
  lag took in the time in which there was no standby.

## Allowances that were narrowed

| Was excused | Now | Why |
|---|---|---|
| Any member's re-read within 60 s of a fault | Only after 30 s without a commit; for classic members also until their first commit 10 s after the trouble | With no allowance, two `chaos-small` runs had 310 re-reads. 291 were by classic members, which mostly rebalanced by themselves ("cached metadata has changed"). The other 19 began inside a tear |
| Any difference between compacted replicas but their epochs | Only what compaction can remove | Each replica's files give its last committed values without a reader |
| A hang at an offset whose record was cleaned away | Never | That replica had compacted by a marker that it then lost. It is the fault of [the lost abort](compaction-and-unclean-elections.md#the-same-for-an-abort), which the allowance had hidden |
| Any skip inside a tear | Without transactions, only of offsets that the group had read before | Nothing else moves a position there. Markers and aborted records do, unseen |
| A record at another offset, if it was in flight at an election | Only if its acknowledgement was discarded | The elected leader's own answer must be true |
| An authorizer that is not ready, in any run with a fault | Only between a controller's start and its ACLs' load | The log shows both |

Without the first allowance the drill also showed session timers that outlived a switchover and removed mirrored members 45 s later.

A follower's corrupt record of size 0 is Kafka's own where a former leader truncates as a follower: `FileRecords` hands the socket the
file's pages and shortens the file in place, and the fetcher logs the error and asks again. The allowance needs that truncation in the
former leader's log. A truncation that the agent makes as leader, at a cut or a rejoin, excuses nothing.

## Transactions that time out in two elections

`chaos` seed 80003 failed `no-fatal-error`: five producers were fenced after Kafka had rolled their transactions back for the 60 s timeout.
They had begun a second before the first of two elections killed the brokers. The two took 32 and 46 s, and the second starts as soon as all
replicas are in sync. Each of the five had a record for a partition on both of the brokers that it stops. That partition and the
coordinator were both usable for two or three seconds in 68, while the load generator kept the machine full.

| Suspect | Evidence |
|---|---|
| The lease, or a refusal while the standby was cut off | Those partitions acknowledged other producers within 2 s of having two replicas in sync, with the standby still cut off. The wait for the standby does not apply to transactional batches |
| A marker hold | None of the five commits had been decided. Another 36 transactions took as long, and ended as the restarted brokers came into sync. Of ten that we traced, nine had markers that Kafka refused for too few replicas, and one had no coordinator |
| Slower starts | Real, but made up for. Side by side, six restarts of three killed brokers with 600 partitions served after 6.4 s with the agent and 4.3 s without, and were in sync after 7.0 and 6.9 s |
| The roll after a truncation | 0.5 s of one broker's 5.2 s of truncating. Kafka's producer snapshots took 3.9 s |

Both elections side by side under a lighter load, once, took 56 + 37 s with the agent and 48 + 38 s without. No transaction timed out on either,
so the fencing itself was not reproduced on stock Kafka. The five were 9 s or more past their timeout, which exceeds that difference too.
Which of all these are fenced is a race, lost here by about a second, with the sweep that a coordinator makes 10 s after its start.

A longer timeout or a shorter fault would have changed the test, and a window of time would excuse a stall that the product causes.
So the allowance needs the coordinator's own log to show that it was still down when the transaction was due. A producer that is fenced by
a broker that was up by then still fails the drill, although the elections may be to blame.

## What it cannot see

A follower that differs from its leader for a while and agrees again by the end. Two writers that overlap for less than the
100 ms between direct writes. What an unclean election excuses, which [tears.md](tears.md) narrows. What a failover loses of the last
15 s before the trouble, as long as it reports it and no reader of the standby had seen it. A classic member that the product made
rejoin during a fault. A stall of the product's between two elections, in a transaction that they then keep past its timeout.
