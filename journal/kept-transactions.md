# Transactions that go on after a lossless failover

## The problem

Flink's exactly-once sink flushes a transaction at a checkpoint, commits it later, and never writes those records again. A failover aborted it, even a lossless one.
In a trial of 0.5.1, three failovers cost three restarts and 121 records, which only a replay from quarantine brought back.

A lossless failover has all that is needed: every acknowledged record, offset and adding has crossed, and no marker crosses before its decision, an abort's included.
It stays off by default. A producer that died with its region would hold read-committed consumers until its timeout, which Flink sets to 15 minutes or more.

## A record that crossed without its adding

Under version 2 a write crosses beside its adding. If only the record arrives, the producer's retry finds the transaction open in that partition, so Kafka adds nothing. The commit then leaves the partition out.

| Option | Verdict |
|---|---|
| The append waits for the adding, and nothing else | The first design. A transaction that began before the leaders heard of the pattern could be torn, so a change would count only once the link was level again, and that needs a stored stage |
| The new leader adds the partition | No cost in steady running. But it must change a coordinator's entry from a question that dry runs also ask, and race the producer's abort if a coordinator is late. Not built |
| The new leader aborts such a part with the next epoch, as for any other ID | Safe with no wait at all, since that record was never acknowledged and its producer cannot have gone on to commit. But back to back, about half of the transactions would be aborted (by estimate) |
| The append waits, and a part that is not listed is still aborted | **Chosen.** Safety never rests on when the pattern was set. It costs a kept ID one round trip for each partition of a transaction; that was not timed |

## How a leader knows

| Option | Verdict |
|---|---|
| It asks the coordinators at the producer's first write | Every broker asks every broker, and each producer pays a refusal and a backoff. A leader that is elected later cannot tell a kept transaction that lost its marker from one that was hanging |
| The failover's stored `Outcomes` list the kept parts | **Chosen.** The report, the dry run and the old writer's quarantine already go by them. The price: while a coordinator is offline the outcomes are not complete, and kept producers wait to write where they had written |

The coordinator's settlement and its answer for the outcomes are two steps, and the link can be altered between them if a coordinator is late. If the first keeps what the second does not name, a leader aborts a part of a transaction that then commits.
So the patterns are stored at the opening, and the answer asks less than the settlement does. The other way round is harmless: the coordinator's abort markers reach every listed partition.

## Checks

| Check | Result |
|---|---|
| `CoordinatorSimulationTest` | Passes with kept IDs, on links of all and of some topics. It fails if the append does not wait, or if a part that is not listed is kept. The promotion is a model there |
| `cases/producers/kept_transactions.py` | Both versions, offsets before and after the failover, a transaction of offsets alone, an abort, and an ID that is not kept. One stays open through a rejoin, a switchover and a second failover |
| `UncrossedAddingIT` | A kept ID's write waits for its adding, and then commits. One whose pattern came too late is aborted whole |
| `KeptSinkIT` | A real Flink job, with no replay |

Each of the last three failed with one rule taken out: further offsets let in, the wait of the append, and the keeping itself.

## Left

- By reading, [one can commit without its offsets](bugs/kept-without-its-offsets.md) if their topic left the link while it was open.
- A rehearsal's clone aborts kept transactions, so a Flink job that is rehearsed from a checkpoint loses its last one there.
- `switchover --abort-open-transactions` aborts them too, as its name says.
