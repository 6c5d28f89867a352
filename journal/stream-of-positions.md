# The stream of positions

## The problem

Release 0.2.1 knew neither how far behind the standby was in time, nor which records came before which.

- The recovery point's age watched only the transaction log, so a plain topic could be an hour behind while it read 200 ms.
- Behind a cut line `status` said "READY for a failover" and "would cut: 0". Following it lost 5,045 acknowledged records.
- A pipeline committed its input after its results were acknowledged. With the results' partition lagging, the group resumed at 200
  and none of the 200 results survived. Kafka Streams lost 10 to 13 results in such a failover, also through its purges.

## The rule

What a beat shows was sent before its answer came. All that was acknowledged before then is within any beat that is asked for
later. So a beat's offsets and log starts are safe once a failover would keep a later beat. Both times are on the standby's
driver, and the same comparison gives the loss.

## Options

Only the chosen ones were built. The others were worked through on paper.

| Question | Options | Choice |
|---|---|---|
| Who keeps the history of ends | Each standby leader for its partitions; or the driver | The driver. A new leader would start with no history, and the answer is a minimum over all partitions anyway. The price is one thread that sees every changed partition, so calls are paced at 10 µs a row |
| How a deposed leader's report is caught | Ask the controller, as a round does; or compare the brokers' views | Each report has a digest of all leader epochs, and a beat counts only if every live broker gives the same. A read at the controller writes a record, ten times a second |
| Where safe offsets live | In the recovery point; only in memory; or both | Brokers hear them with each call, and they are stored every 2 s. What was safe stays safe, so an older answer only makes a group read more again |
| Plain commits that wait | Stop reading the shadow; a second reader; or a queue | A queue for each offset, thinned at 32. Stopping would also hold back transactional offsets that the point covers, and break exactly-once |
| High watermark or log end | | The high watermark. A log end can be truncated by a clean election, and `acks=1` promises nothing in Kafka either |
| A long backlog's ends | All; or spaced | Spaced an eighth of the lag apart: about a hundred for an hour |

## What was not obvious

- **Kafka acknowledges a commit before it sends the markers.** A beat can therefore be kept whole while an acknowledged transaction is not.
  The old gauge allowed for markers in flight, but not for those that a round or a lost lease held. Each coordinator now reports its oldest *decided* commit.
- **A purge must wait for the stored offsets,** not the heard ones. Otherwise a restart brings back an offset below the log start.
- **An overtaken copy cannot wait for the recovery point.** A commit that read the missing records is covered only once the copy has
  passed them, so each would wait for the other. It waits for the other partitions to be replicated instead. That leaves one pass in which a failover aborts such a commit.
- **A new generation's first offsets must not wait.** The old writer replaces its own offsets with the copy, and would have replaced them with nothing.
  The generation's mark releases all that lies before it.
- **The shadow's compaction does not wait for safe offsets.** The writer's `__consumer_offsets` follows it, and one stalled partition would have stopped that for good.
  A shadow that is compacted past them counts as not whole, and groups keep the offsets last copied.

## Wrong guesses

- That a stalled partition should always fail `check`. With the writer dead it then read as "do not fail over". It blocks only while the writer answers.
- That telling every broker the loss was enough. A restarted driver is the driver again, and has heard nothing. It now asks the others.
- That the stream would replace `Assurances` and `Cleaning.announce`. They run from the standby's leaders to the writer's replicas, and stay.
  It replaced the point's own poll of the writer, and the mirror's estimate of replicated lag. The feeds still steer by a `LagClock`.

## The bound in twenty failovers

`LossIT`: one broker a side, a line of 400 KB/s, a burst of 0.4 to 1.6 MB in one partition, plain writes, offset commits and transactions.
The writer is isolated, and in half of the rounds frozen too. The machine was overloaded.

| Two runs of twenty | Least | Most |
|---|---|---|
| `loss_ms` just before the fault | 391 | 1,503 |
| The report's window, ms | 3,729 | 5,713 |
| By how much it began before the first lost write, ms | 13 | 201 |
| Acknowledged writes that were lost | 3 | 655 |

No lost write lay outside either bound, and no kept commit had a lost result. In the first run that last check was nearly empty,
since most groups' first commit was still waiting. The test now lets it cross first.

The window's start is tight, and its end is not: a frozen writer might have acknowledged until its lease ended, 4 s later.

`LossIT` at 38bfda8, on a busy machine: the bound held in all 20 failovers, which lost 3 to 542 acknowledged writes each. The window began 19 to 119 ms before the first lost write.
