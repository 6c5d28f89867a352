# Figures that stood among the manual's instructions

These were measured on releases up to 0.5.0 as each feature was built, and not again. They were moved here when the manual kept its figures to [one page](../docs/performance.md).

## Many dead brokers

The trigger is `metadata.recovery.rebootstrap.trigger.ms=2000`.

| Dead brokers | Round trip, ms | Settings | Seconds until the last of 50 producers asked the standby, in three runs |
|---|---|---|---|
| 10 | 60 | Default | 1.0, 1.8, 1.0 |
| 48 | 1 | Default | 3.4, 2.5, 5.0 |
| 48 | 10 | Default | 4.2, 2.7, 4.4 |
| 48 | 30 | Default | 23.6, 29.4, 10.3 |
| 48 | 60 | Default | Over 60, over 60, 13.9 |
| 48 | 60 | The trigger | 2.9, 2.9, 2.8 |

The median was under 1 s in every run. These are Java 4.4.0 producers with stand-ins for the brokers, on one shared 32-core machine. The command is the one
[below](#measured), with `-Dit.test=DeadBrokerTimes`. Consumers, Java 3.9 and librdkafka were not measured.

## A silent region

Kafka Streams 4.4 took 75 to 91 s with the short timeouts, and 19 to 37 s with `admin.default.api.timeout.ms=5000` as well.

Seconds from the command until the last client of a drill had crossed, as the range of four runs each:

| `request.timeout.ms` | Last write or read | Last new commit |
|---|---|---|
| 5000 | 12.1 to 15.7 | 21.4 to 25.5 |
| 3500 | 10.0 to 12.3 | 14.5 to 29.9 |

The drill was `smoke` with `steps = failover-silent`, 1 MB/s and a 60 ms round trip, on one 8-core machine.

| Default Java 4.4 clients, five of each | Seconds from the silence, with a second address | Back within 150 s without |
|---|---|---|
| Producers | 37 to 41 | None |
| Consumers | 31 to 33 | Three |
| Transactional producers, which wait 30 s on each silent socket in turn | 61 to 92 | All, the last after 144 s |

That is one run of `cases/flips/second_addresses.py`, with TLS and 2 x 3 brokers on a busy 32-core machine.

## Measured

```sh
mvn verify -Dquick -DskipTests=false -Dtest=none -Dsurefire.failIfNoSpecifiedTests=false \
  -Dit.test=FlipTimes -Dwatch=10 -Dbrokers=3 -Dfault=kill    # or isolate, silence; -DsameNodeIds=true
```

The figures are in `system-tests/target/failsafe-reports/*FlipTimes-output.txt`. Each cell is the longest time in seconds
that any partition acknowledged no write, and then the longest without a commit. A failover's includes the command's start
and the lease wait. One run each, with a 60 ms round trip, on one 32-core machine that other work kept busy.

| Flip | Brokers | Load average | Java 4.4 | Java 4.4, new group protocol | Java 3.9 | librdkafka |
|---|---|---|---|---|---|---|
| Switchover | 2 x 3 | 118 | 0.8 / 1.7 | 0.8 / 1.5 | 0.8 / 1.3 | 1.0 / 1.4 |
| Switchover, same node IDs | 2 x 3 | 91 | 1.0 / 2.2 | 0.9 / 2.2 | 1.3 / 1.7 | 0.5 / 2.0 |
| Switchover | 2 x 16 | 53 | 0.9 / 1.7 | 0.9 / 2.1 | 0.9 / 1.4 | 0.9 / 1.7 |
| Failover, killed | 2 x 3 | 118 | 4.3 / 4.4 | 4.3 / 4.4 | 4.3 / 4.5 | 4.4 / 4.4 |
| Failover, killed | 2 x 16 | 53 | 4.3 / 4.5 | 4.3 / 4.5 | 4.2 / 4.3 | 4.3 / 4.3 |
| Failover, isolated, same node IDs | 2 x 3 | 91 | 2.9 / 1.8 | 1.7 / 1.9 | 1.8 / 1.5 | 1.4 / 1.9 |
| Failover, silent, settings above | 2 x 3 | 96 | 5.9 / 10.4 | 5.9 / 33.1 | 5.8 / 15.5 | 6.5 / 7.3 |

An isolated writer takes writes until its lease ends, which shortens the gap. Why one commit waited 33 s is not known.

From the command until ten seconds later or until every client had moved, a Java client got at most 5 Metadata answers.
librdkafka sent at most 9 requests at a switchover. At a failover it sent up to 22 with 3 brokers a side and 27 with 16. It asks
once for each connection that it loses, so a client of many more brokers will pass the target of 30.

## The recovery point's age

The point's age is about the mirror's lag, plus the time that a commit's markers take, plus a pass. These are the drill's
p99 figures, with brokers and clients on one machine:

| Drill | Machine | Runs | Lag, ms | Point age, ms | Commit, ms |
|---|---|---|---|---|---|
| `torn`: 500 producers, 20 ms round trip | 8 cores | 6 | 145-1,146 | 411-687 | 222-735 |
| `wide` with a 60 ms round trip and one switchover | 32 cores, short of CPU | 3 | 403-561 | 859-2,000 | 1,484-2,193 |

Beside stock Kafka, with 10 producers that never pause, 2 x 3 brokers
on 8 cores and a 60 ms round trip, in one 20 s window after two minutes of warm-up:

| Cluster | Commits/s | Commit p99 | Transaction p99 | Point age in `status`, p50 / p99 | Holds |
|---|---|---|---|---|---|
| Stock | 172 | 1 ms | 67 ms | | |
| Linked | 170 | 2 ms | 70 ms | 176 / 231 ms | None |

```sh
mvn verify -Dquick -DskipTests=false -Dtest=none -Dsurefire.failIfNoSpecifiedTests=false -Dit.test=PointBenchmark
```

## A rehearsal's start

`system-tests/by-hand/large_rehearsal.py` has 12,000 partitions on 2 x 3 brokers, all on one 32-core machine. Each row is one run.

| Stored | `start` | `serve` | Until a new client has every log's end | Production's longest gap between acknowledgements |
|---|---|---|---|---|
| 120 MB | 4.7 s | 16.9 s | 10.2 s more | 0.1 s |
| 6 GB | 13.6 s | 23.3 s | 12.8 s more | 0.1 s |
