# A few transactional librdkafka producers stand still after an isolated writer's failover

IDs: apps-6
State: fixed, but for about 1 in 1,000 producers that log in by SASL
Found by: a model testing clients and connectors

## How it showed

3 and 4 of 100 producers that commit offsets had committed nothing 40 s after the failover. One went on after 69 s.

## Causes and fixes

There were three. The first mend passed three runs, which were too few: on an overloaded machine 1 of 100 still stood, in 3 of 5 runs.
The client's full debug log hid the others, and its statistics were wrongly suspected of causing one. `debug=eos` or `eos,broker` showed both, over many failovers of one sandbox. They were then read in the source of 2.13.2.

| Stands in | Cause | Fix |
|---|---|---|
| `send_offsets_to_transaction` | The isolated writer withdrew its answer with "loading", the one error at which the client keeps its group's coordinator. That broker then left the list, and the client looks for another only when some connection opens or closes | On a following listener it is told `COORDINATOR_NOT_AVAILABLE` instead |
| The same | [The new writer's hang-up](librdkafka-pipeline-hangs.md) did wake it. But it asked the old writer's broker that is listed as a last resort, to which it had left a connection open. That hung up at once, and the client asks at most once a second | A writer without a lease waits 1.1 s before it hangs up on such a connection (`Dismissals#sendOn`) |
| `abort_transaction` | Offsets wait 5 s for the standby, which is just when the old writer, after its lease and a second of grace, drops its other brokers from the list. That aborts the transaction. A write that fails a moment later is queued again after the purge, is never sent, and holds up the abort until it times out | The writer hangs up on unanswered offsets when its lease ends, so the client repeats them (`HeldOffsets`) |

## Attempts

Each run is one failover, under 100 to 150 producers, on 2 x 3 brokers and a machine with a load of 140 to 270. "Aborted" counts the transactions whose offsets lost their broker.

| Build | Runs in which one stood | Aborted in a run |
|---|---|---|
| With the first fix alone | 1 of 10 | 9 in that run |
| Hanging up on writes, on the wrong guess that the offsets were queued behind them | 3 of 10 | 0 to 6 |
| `HeldOffsets`, and a late hang-up for the look-up alone. The client sends `Metadata` just ahead of it | 1 of 3 | 0 |
| All three fixes | 0 of 10 | 0 |
| The same, with the failover 8 s later | 0 of 6 | 0 to 2 |
| The same, with SASL | 1 of 6, one producer | 0 |
| With SASL, and a late hang-up on any connection that was never served | 3 of 7, all in the abort | 0 to 10 |

[Hanging up on requests for topics](old-writer-teaches-its-topics.md) had not cured it either. Nor would a hang-up by the new writer on each producer that looks a group up: in the traces, none that stood had asked it.

## Test

`cases/clients/withdrawn_offsets.py` requires each of the three, and fails without them. `by-hand/librdkafka_leaves_an_isolated_writer.py` is the race itself, and accepts no standing producer.
With `SECURED=1` it is the expected failure for one.

## Cost

One more look-up for each such retry. At a writer without a lease, a librdkafka client loses 1.1 s for each connection that it has left open.

## Left

Kafka's login answers the greeting, so under SASL a broker cannot tell a connection that was left open from a new one. Waiting on all of them kept clients at the old writer for longer, and more stood. That form was dropped.
The abort's wait is the client's own, and by its source any abortable error can meet it.
