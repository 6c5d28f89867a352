# Stalls that were never traced

IDs: K54
State: open
Found by: a model testing release 0.3.0 by reading its code and journal

## How it showed

Once each, on earlier releases and overloaded machines: a commit that waited 30 s, a switchover's check of 8.8 s, 12.6 s to retire transactions, a
switchover of 63.5 s, and a producer that was refused sequence 0 on an unlinked topic.

The suite once ran beside other tests at a load average of 300 to 430, on c3edddd1. Switchovers took up to 41 s. `RunningClientsIT` failed for aiokafka and kafkajs, and a replay in `ReconciliationIT` ran out of time.
The `smoke` drill failed `loss-bounded`, `no-reread-below-commit` for commits of the last 20 s or so before the failover, `no-fatal-error` and `replayed-once`. The errors were `OutOfOrderSequenceException`, which
an idempotent Java producer may pass on once its delivery timeout is over. The replay had left transactions out, for no reason that the checker accepts. None of these was traced.

## Cause

Unknown, and those runs' logs are not at hand. The commit's 30 s are a Java client's request timeout. The three slow steps ended by themselves.
The refused producer had no link. Kafka's source takes any sequence from an unknown producer, so a new leader that refuses the first batch and takes the second would explain it. None was staged again.

Some late failovers of 0.3.0 and 0.3.1 took 2.3 to 3 s longer than the others: one drill in three of the first, and two in three of the second. Their reports were not kept. Three more, on a busy machine, did not show it: no step took over 0.8 s.
If it recurs, `phase_ms` names the step.

## Test

None can be built without a trigger.
