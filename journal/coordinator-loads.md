# A coordinator that never goes on

## The problem

Twice in about 100 drills a rejoin waited for good at "replacing group offsets", after the old writer had restarted. In the one
examined, coordinators had logged "Failed to load metadata". The logs were not kept, so the cause was sought in Kafka's `CoordinatorRuntime`.

The first guess was that a hook made the load fail: a truncation, or the hold on readers. Neither touches `__consumer_offsets`. That error
is also logged by healthy restarts, when a broker loses a partition while it loads it. Reading showed two ways in which stock Kafka leaves a
coordinator stuck. Which of them the two drills met is not known. The first needs no unusual order of elections, so it is the likelier.

| Way | In stock Kafka | On a standby |
|---|---|---|
| The high watermark moves after the loader's last look and before the coordinator listens for it. After a restart it always starts low | The next commit moves it again, and nobody notices | Nobody commits. An operation without records waits for the last write to be committed, times out, and is retried for ever |
| The load fails, or the failure of an earlier load reaches the next one | The coordinator refuses everything until the next election | The same, and no rejoin ends |

Both errors are retriable, so neither was logged. `GroupRacesIT` stages each on real brokers by holding a thread at a breakpoint. Without
the fixes, the standby copies no more offsets in either.

## Options

| For | Option | Verdict |
|---|---|---|
| The watermark | A hook that tells the listener the present value | It can race with a real update and pass a lower value, which Kafka rejects |
| | Write a record after a timeout | Costs 5 s, in a flip too |
| | The first operation after each load writes a record, a tombstone if it has none | Chosen. It also ends the old offsets that an idle writer would serve |
| The failed load | Unload and load through the runtime | Races with the metadata thread's own elections, and an unload during a load is the second way again |
| | Set the state by reflection | Three more private members to match in each Kafka release |
| | Ask the controller for a new leader epoch | Chosen. The call exists, Kafka does the rest in its own order, and a needless one changes nothing |

## A coordinator of the last run

A drill then put an old disk into a broker, and a follower of `__consumer_offsets` failed for good. A broker that restarts within its old session is refused
registration for some seconds, but already replays metadata that names it the leader. Its coordinators load, and Twinlog wrote a mark under the old
leader epoch, at an offset where the other replicas had other records of that epoch. No truncation finds such a difference. Mirroring had a check for this, and
groups and transactional IDs had none; the write after each load made it likelier. Rather than a check in each, the append hook now refuses every
coordinator's write until the metadata shows this run of the broker as unfenced. That covers Kafka's own timers too.

## The end of the wrong load

A rejoin hung once more, and this time the logs were kept. A coordinator was "out of sync with the underlying log": it expected offset 1 and got 68,921. Each reload read the whole log and
then failed in the same way, so asking for new epochs was no cure.

Kafka starts whichever coordinator is loading when any load of that partition ends. After a quick resignation and election, the first load's end started the second coordinator while it was
still empty. Twinlog wrote to it, as a client might have. The failed write left its batch, with base offset 0, in a context that outlives reloads.

Writing only after checking the coordinator's offset against the log would have spared Twinlog's own writes, but a client would still be told that its group has no offsets. So two hooks tie each coordinator to its own load, and
ignore the end of any other (`Loads`). `GroupRacesIT` stages the order.
