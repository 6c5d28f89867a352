# Recovery points without a hold

## The problem

The point's age is what a failover loses of transactions. The target is 500 ms at p99. It was 7.7 s at 2 x 48 brokers and
13.4 s in `wide`, and commits took 2.2 s at p99. Every point came from a [round](recovery-point.md).

Timing the stages of a round showed where it went. With 300 transactional producers on 2 x 3 brokers and eight cores,
rounds that were logged as slow took these milliseconds:

| Survey | Waiting for markers to land | Marking | Confirming | The rest that followed |
|---|---|---|---|---|
| 38-442 | 455-2,799 | 8-66 | 40-112 | Four times the hold, up to 8,000 |

So fewer hops, or a writer that pushes points, could gain a tenth. The wait had to go.

## Options

Only the last was built. The others were worked through on paper.

| Way | Why not, or why |
|---|---|
| Number commits by round, and enforce only the order of markers in each partition | Kafka sends a broker one request at a time, so a marker that a leader holds also holds the earlier round's retries behind it. The transaction log needs the same order. |
| Wait until markers are appended, not replicated | A marker is appended only once the request before it was replicated, so little is saved. |
| Hold only markers that share a partition with one in flight | Two more hops to every coordinator, and each point still waits for the slowest commit anywhere. |
| Keep every decided commit, and write missing markers at the failover | It still needs a short hold, and the failover would write commits ([stuck-commits.md](stuck-commits.md)). |
| **The standby finds the cut in what it has mirrored** | Chosen. No hold, no trip to the writer, no check of who was deposed, and a slow commit delays only what follows it. |

The stored point was already the join of its pieces, and the join of two consistent cuts is consistent. So the finder is
just a second source of pieces, and nothing that reads the point changed.

## Why rounds remain

- **A marker does not name its transaction.** Under the old protocol a producer keeps its epoch, so markers are matched by
  counting. A lost marker or a repeated one shifts the count for good, and tears the next commits. The finder therefore
  never reads past an election, a gap or a marker that ends no data. A round needs no count, and gets past them.
- **Markers can cross without end.** If each commit follows a newer one in some partition, no cut exists. The finder
  measures how much longer whole commits have waited than anything that they wait for, and past 150 ms asks for a hold.
  Asking whenever the point was old would have held commits exactly when a slow marker made that useless.

## The first run was worse

Each row is one drill: 2 x 3 brokers and all clients on eight cores, 600 partitions, 300 transactional producers, a 60 ms
round trip.

| Build | Point age p99, ms | Commit p99, ms | Transactions |
|---|---|---|---|
| Rounds | 3,222 | 1,617 | 26,626 |
| Finder | 7,156 | 2,281 | 15,790 |
| Finder, with marker requests joined | 454 | 535 | 27,822 |

The guess had been that holds made markers slow. Without holds they took 3 to 5 s to land. Kafka's coordinator makes a
request of nearly every transaction, queues them by broker, and sends the next only when the last is replicated. At 15 ms
each, a pair of brokers is full at about 70 a second, and each pair's queue then has its own length. Holds had been
hiding that, by releasing markers in batches. One hook now joins the requests that wait for a broker.

## Old and new alternately

`wide` with a 60 ms round trip, 35 s of warm-up and one switchover, on a 32-core machine that it kept short of CPU. The commits are
"Let the standby find recovery points without a hold" and the one before it.

| Build | Point age p99, ms | Commit p99, ms | Lag p99, ms |
|---|---|---|---|
| Rounds | 8,798; 9,560; 4,981 | 5,390; 4,164; 1,900 | 880; 769; 402 |
| Finder | 2,000; 859; 1,542 | 2,193; 1,484; 1,912 | 561; 403; 548 |

That still misses the target. A logged pass mostly took under 200 ms, so the rest is the lag and markers that are slow on the
writer. The rounds after the switchover held commits for 0.8 s. Rounds with joined marker requests but no finder were not
measured, so how the gain divides between the two is not known.

## What the simulation found

- **The 18 seeds of 10,000 that caught up late** had been put down to rests after long holds. The one seed that was traced now had
  lost a call to store the point, and waited out its 10 s limit. Storing twice does no harm, so the limit is 2 s and grows. Rests are
  also skipped when nobody is committing. No seed is late since.
- **A round could keep a commit whose input was lost** (1 seed of 2,500). A mark taken before the hold was taken to lie above
  what the same round's commits had read. The fault was old, and showed once rounds marked all partitions more often.
- **The finder could keep a commit that had read a lost one** (1 seed of 10,000). After an unclean election a stale mark vouched for
  the input's offset. An input now waits if its leader epoch is one that no round has seen. Offsets without an epoch remain a limit.

After these, 10,000 seeds with frequent faults, 10,000 with rare ones and 2,000 with a writer that only takes rounds all passed.
Of 300 seeds, counting repeated markers broke a promise in 27, reading past elections in 30, and ignoring inputs in 30. Each
weakened rule of the rounds is still caught, the rarest in 3. Passing over an input's open transactions was caught in none of 2,000, so
it has a unit test.

Reading the code for the count's sake found two more. A commit that the writer had compacted out of its transaction log
left no trace but a gap, and its partitions went unmarked. A commit that was in flight when a link was made was known to
no round. The first has a unit test; the second has none on real processes.

## Cost

- Every fetch asked, for each partition in its session, how far readers may go. That was 29% of a standby broker's samples at
  2,500 partitions. The answer is now remembered until a marker arrives or the point moves.
- All partitions used to be marked in one piece every ten seconds, and every 64th piece rewrote the whole point. Now a tenth are
  marked each second, and a merge takes only the pieces with the fewest marks in force, so idle partitions are never rewritten.

The real `StoredPoint` was fed a made-up minute of 500 commits a second, with every partition written:

| Partitions | Metadata log, KB/s | Largest piece, KB | A broker's time to apply it, ms/s |
|---|---|---|---|
| 12,000 | 141 | 51 | 2 |
| 50,000 | 238 | 166 | 3 |

The drivers still call every broker, two or three times a pass on the standby and once on the writer, but with only what changed.

## Markers that end no records

A review found that a leader knew its commit markers in two ways, which disagreed. Kafka tells it of those that complete a
transaction, and readers stop at those. After a restart it reads its log, and counted every commit marker, repeats too. So it
could cut below records that had been read. No drill showed it.

Telling the leader of repeats as well would need a hook before the append, out of order with the others. Reading on from the mark's stable offset
would turn any mistake in that offset into a torn commit. Instead the read looks back from each marker for its producer's last batch,
and passes over the marker only if that is a marker too, or if there is none (`LogsTest`).
