# Carrying transactional IDs across flips (partly not in the product)

Release 0.3.0 replaced parts of this: see [crossing-transactions.md](crossing-transactions.md) and
[aborting-after-a-failover.md](aborting-after-a-failover.md).

## Problem

The new writer must tell three producers apart: a zombie, the live one, and the live one repeating a commit. It must still
do so after a coordinator moves, and for a producer that sleeps through a whole generation. The options were weighed from
Kafka 4.4's coordinator and producer code; only the chosen ones were built.

## Where the knowledge lives

| Option | Why not |
|---|---|
| Look in the shadow when a producer turns up | After two flips, neither the shadow nor the local log is known to be the newer, short of comparing two clusters' clocks |
| A topic of Twinlog's own | A second log that is not ordered with the coordinator's |
| Copy every ID into the coordinator's own log at promotion, marked | Chosen. The writer's log is always the whole truth, and the next shadow carries it back |

The mark needs a field that Kafka stores, and overwrites at the ID's next use. The transaction's start time is both, and a
negative one already means "none". The settle step took 42 and 52 ms in two switchovers with one ID, and 105 ms with 500 on
48 brokers, groups included.

An interrupted ID is stored with the highest producer epoch. Kafka then refuses every old request by itself, and issues a new
producer ID next. If Twinlog's answers were ever skipped, producers would be fenced, and nothing would be half committed.

## Who notices

After a failover, no producer can be shown to be between transactions: its first writes may be among the lost records. So
each aborts once. After a switchover the shadow is complete, and an idle producer keeps its ID. That needs one more thing:
partitions refuse a marker from a coordinator epoch below the last they saw, and they saw the other cluster's. So the
transaction log's leader epochs rise with the bands, and where they have not, the producer is made to abort.

## What failed

- **A lost commit came back.** An ID born in a failover's lost records is unknown to the new writer, so nothing overwrote the
  old writer's entry. A repeated commit was refused after the failover and succeeded after the failback. I had judged that
  harmless until the test showed both answers. An entry that the other cluster never heard of now loses its outcome.
- **Old Java producers slept for 30 to 60 s**, 9 of 20 in a drill. After a refused AddPartitionsToTxn, the sender drops one
  queued request each time that it wakes, and nothing wakes it. The first requests now succeed without effect, and the
  transaction fails at its writes. That alone would loop: a client that is already committing aborts without taking a new ID.
  So the request after an abort is refused, and the connection is closed 200 ms later to wake the sender. In the
  same drill, on a machine at load 160, the slowest of 40 producers then committed after 19 s, and used the new protocol.
- **A failover never ended** with the recovery point switched off for a test. Settling waited for the shadow to reach a point
  that was infinite. The wait is now bounded, and `check` names a coordinator that has not settled.
- **An old-protocol producer hung for good** after about one switchover in 15. The cut had aborted its transaction with markers
  of the next epoch, yet it went on at the old one, and its coordinator could never write a marker. By the code: an abort
  decided at the fence waits, the old writer completes it without markers once it has handed over, and the shadow, still
  mirrored for 60 ms in that run, shows an idle ID. A commit decided that late would have been reported as kept. Now an entry
  past the final point counts as interrupted, and so does every producer ID that the cut aborted, whatever its entry says.
  `UnluckyProducersIT` stages the state that the race leaves, with an unverified write. Without the fix the producer's abort
  times out after 60 s. The race itself was not reproduced. The report's aborted transactions also included ones that had ended long before the cut.

## Version 1 commits cannot always be judged

The standby holds a commit T1 that survived, and nothing later of that producer. An EndTxn arrives. Either T1's answer was lost
and this is its repeat, or the producer heard it, ran T2 within the records that were lost, and this is T2's commit. The two
histories differ only in what happened between the client and the old writer after the standby's last news. The request has the
same ID, epoch and flag in both, and the client sends nothing else until it has an answer. So any rule gives both the same answer.
"Committed" is false in the second, and "abort" is false in the first, where the application then stores T1 twice.

| Option | Why not |
|---|---|
| Hold back a transaction's first answer until the standby knows that it has begun | Exact only if the writer also waits while the standby is away, or makes every such producer abort then. It adds a round trip to transactions |
| Abort if T1 is old | A client that is cut off repeats a commit for as long as it takes, so no age is safe. The error would be a duplicate that no report can undo |
| Answer "fenced", which says neither | It ends the application, also for every honest repeat, and applications take it for "not committed" |
| Confirm, and account for it | Chosen. The error is a loss inside the failover's window, and the records are in quarantine |

None of the others was built. Two things narrow it:

- **The cut knows more than the shadow.** If it aborted anything of that producer, T2 had begun, so T1's answer was heard. The
  code had let such a commit succeed while the report listed it as aborted.
- **The old writer knows the truth.** Its entry has changed since T1 exactly if the producer went on. So the new writer notes each
  doubtful answer with the time stamp of T1's entry, and the rejoin compares. Only equality is tested, so no clocks are compared.

## A take-over that was lost

Two instances then come with the old producer ID, and both must abort. The first used to keep the ID, even if it was the zombie.
But the later instance proves itself by its higher epoch. The coordinator now remembers whom it renewed, and lets a higher epoch
of the same old producer ID take over as a new instance would. A new instance on the new writer ends that. The log holds that memory
only until the ID is in use again, when Kafka's entry has no field left.

## A transaction that a new link splits

Spanning transactions were refused only when they added a partition. One that was open while a link was made or altered could
still commit. Now the commit is checked too. Its application would have been refused from its next transaction on anyway.

## A commit that names no topic

The second check of the lease, before a commit is acknowledged, had no test. Writing one showed a gap. On a direct listener the fence placed a transaction by its
topics, and with none it let a link of only some topics pass, so as not to stop other applications. But a transaction may hold only offsets, and Kafka forgets its
topics once the markers are written. So a commit that the second check refused could be confirmed when it was repeated. No drill saw it, since their link covers all topics.
`TwoLinksIT` does, on an isolated writer.

| Option | Why not |
|---|---|
| Refuse every such commit while a link is closed | A standby's link is closed for good, so its own applications could never commit only offsets, or repeat a commit |
| Keep the owner with Kafka's entry | A rejoin replaces each entry and reloads the coordinators, just when another application repeats a commit that the fence delayed |
| Store the owner in the transaction log | No field is free in an entry that is in use |
| Remember each ID's last owner on the broker | Chosen. The check for spanning transactions already works it out |

A broker that does not know the owner refuses, unless it is a standby with no flip under way and the ID has been used since the flip. That can cost another application a timeout.

## Where a transactional producer's time went

Drills showed up to 18 s until the last new commit. Much of that was the figure: it waits for a transaction that begins after the
command has ended, the load holds each open for up to 2 s, and aborts one in ten. Taken at a moment with no flip, it gave 6.8 and
7.9 s, against 7.6 and 7.8 s with one. `commit_wait_s` now measures only the waiting. With 500 producers on a saturated machine
the figure was 49 s, but commits then took 16 s outside flips too; see [recovery-point.md](recovery-point.md).

## Why retiring was slow

It took 33.5 s of one rejoin at 2 x 48, and 20 s of a small one. Neither left its logs. Two causes were found:

- **It is the first step that must replicate anything**, three writes in a row, just as the epoch jump sets off every truncation. Logs
  of a 2 x 10 run show both ending together. Retiring before the jump ("Retire transactions before the epoch jump") cut the step from
  1.7-3.8 s to 0.8-1.1 s on 8 cores, but made no rejoin shorter: 20.2, 16.2 and 17.9 s against 12.2, 16.2 and 18.0 s on 32 cores. It
  was taken back.
- **Kafka's marker thread sleeps for up to 30 s.** A completion that the log refuses, as with too few replicas after a restart, is
  retried only when that thread next wakes. A writer's markers wake it all the time; an old writer has none. That fits both long
  waits, but was read from Kafka's code and not reproduced. Retiring now wakes it, and a broker logs what it waits for.

## A coordinator that was offline

Its first test failed in one run of three with `INVALID_PRODUCER_ID_MAPPING`, which is fatal. A request that met a loading coordinator
was left to Kafka to refuse. If the load ended between the two looks, Kafka found no such ID, since none had been carried over yet.
The cause was read from the code. The refusal is now given from the first look.

## A new ID whose answer was lost

About one fault drill in twelve fenced a live producer. In `chaos-small` with seed 5007, a coordinator stored the producer's new ID,
found a connection closed as it answered, and was replaced 150 ms later. Its successor knew nothing of the renewal, so Kafka fenced
the retry. This stood as a limit for a while, because I looked only at what Kafka's own transition stores.

| Option | Why not |
|---|---|
| Answer from the entry's previous producer ID | It looks the same after a new instance's start, and lacks the epoch that tells a zombie. Two producers could get one identity |
| Low bits of the timeout | Too few for an epoch and an ID, and they outlive the first use |
| A mark written after Kafka's transition | The coordinator can move between the two records |
| Write the new entry ourselves, with a mark in its start time | Chosen. One record holds both, and Kafka erases the mark at the first use or a new instance's start |

Kafka's transition insists on a start time of -1, so the entry is replaced as at a promotion. The mark holds the old epoch and a 40-bit
hash of the old ID, as the previous ID is not stored under transaction version 0. The price is a worker thread for each renewal
until it is replicated, 128 at most on a broker; the rest retry. That was not measured at scale. `UnluckyProducersIT` moves the coordinator
and repeats the request. A take-over of an ID in use still goes through Kafka and leaves no mark, and a further flip drops the mark.

## A transaction that began after the handover

`ExactlyOnceIT` saw a needless Streams rebalance in 2 of 21 switchovers. Early redirects were the first suspect. The transaction log
showed a transaction opening on the old writer within 2 ms of the handover. A leader retries a refused first write for 100 ms, and
the refusal ended with the fence, which by then lasted less than that. It now holds on a standby too.
