# The client matrix, and a drill with librdkafka (partly not in the product)

This is about the shelved 0.4.0, whose code is in commit be8603d1. Its fixes were carried over one by one, as [bugs/](bugs) records, and its frameworks [got a test of their own](frameworks-through-a-lossless-failover.md). `StockControl` and the Go applications were not carried over.

## What runs

`RunningClientsIT` takes every client through the main job twice on one pair with equal node IDs: once with a plain kill, and once with a 300 ms round trip and a line that is cut before the kill.
The frameworks have a module of their own, since Flink and Connect would put a hundred jars on every test's class path. Flink's sink has another operator beside it that takes 0.7 s of each second to store its state.
Without that, a transaction is seldom waiting for its checkpoint when a flip comes.

Debian has Sarama 1.22 and kafka-go 0.2, which are seven years old, and no franz-go. So the Go libraries run only by hand, through `-DgoApplication`.

## What it found

| Seen | Cause | Change |
|---|---|---|
| franz-go aborted a transaction while the line was cut, before any flip | It asked a standby broker for metadata, which waited and then hung up. On a connection with no answer yet, franz-go takes that for a missing login, and fails the records that wait | Its Metadata gets an error instead |
| Flink repeated its refused commit after the restart | It gives up on "unknown producer" and on "fenced". Java before 4.0 is given neither, and connector 3.4.0 restarts on any other error, by its source | A repeat of a refused commit, with no abort between, is fenced. Staged with single requests, not with that connector |
| Flink's task manager ended at the failover | Its writer throws again while it closes | The job has spare ones, as a scheduler would give it |
| The manual's replay would store records twice after a second failover | Flink uses its IDs again after a restart, and the first quarantine still has them | `--generation` |
| kafkajs never committed again | A connection that failed at the wrong moment left a lock held in the library | Its application makes a new producer after any error that is not the protocol's |
| Connect's task never started | My application restarted it every second, while the stopped one still reported a failure | It waits 10 s |

## Repeated reads

The check on repeated reads had been dropped for two libraries. `StockControl` runs the same applications on stock Kafka. With each broker killed once, Sarama read 11 records again and kafka-go 60, from up to 2.6 s of reading.
kafkajs and kafka-python read none again in that run, but [had in an earlier one](aborting-after-a-failover.md#three-libraries-that-seemed-to-need-more). All four go back to their last commit when a coordinator moves.
So outside a failover they may repeat what they read in two commit intervals, 10 s, and the others nothing. My first bound for kafkajs, 1 s, was a guess, and a run passed it with 1.6 s.
kafka-python once repeated four records in each of two partitions 20 s after a switchover, so the repeats are not tied to a window.

## The runs

All on 32 cores that other work kept busy, with the Go libraries.

| Run | Load average | Seconds | Of 85 checks | Why |
|---|---|---|---|---|
| 1 | 30 to 95 | 657 | 10 failed | franz-go's abort, Flink's task manager and kafkajs's lock, above; guessed bounds; results that a repartition topic had reordered; acknowledgements that kafka-python reported 8 s late |
| 2 | 175 to 230 | 813 | 5 failed | Connect's restarts; a stateless Flink task is not told its checkpoint, so nothing was replayed; exactly-once Streams fell behind its input, which is now a tenth; a kafka-python timeout just outside a switchover's window, which is now counted over all six |
| 3 | 100 to 340 | | None ran | I ended it by mistake in its second round |
| 4 | 80 to 110 | 354 | All passed | |

So the matrix has passed once, and not three times in a row. In run 4, outside failovers, kafka-python read 15 records again, kafkajs 71 and kafka-go 293, the last from up to 5.8 s of reading.
The control now also moves every leader at once, eight times. That part has not been run.

## The drill

librdkafka runs in a Python process for each client, and the drill's Java side makes and checks the payloads, so the checker needed only new roles. A purge would take away the records that the checker reads at the end. So it
has a topic of its own, and one rule: the log never starts beyond the committed offset. Its deletions time out after 1 s. One that is repeated on the new writer would break that rule, and no broker can tell what it rests on.

One profile, with seed 18, 48 partitions, a switchover and two `failover-lagging` steps, was run once on each agent:

| Agent | Result |
|---|---|
| 0.2.1 | `no-record-skipped` 21 times, all eight that were shown by the two lagging librdkafka groups; `purge-follows-commit` 21 times; `pipeline-at-least-once` 4 times |
| 0.4.0 | Every promise held |

## Twenty losses of power

`power-loss` with 20 rounds, 48 partitions, 12 producers, 6 groups and 6 open transactions, seed 1801, on release 0.3.0: every promise held. The rejoins took 2.8 to 5.7 s, with a median of 3.9 s.
None had records to quarantine: at a 20 ms round trip, the loss of power took more than had not crossed.
