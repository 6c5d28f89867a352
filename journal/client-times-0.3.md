# How long clients took to cross in 0.3.0

These runs are behind the settings in the manual.

## Many dead brokers

| Dead brokers | Round trip, ms | Settings | Seconds until the last of 50 producers asked the standby, in three runs |
|---|---|---|---|
| 10 | 60 | Default | 1.0, 1.8, 1.0 |
| 48 | 1 | Default | 3.4, 2.5, 5.0 |
| 48 | 10 | Default | 4.2, 2.7, 4.4 |
| 48 | 30 | Default | 23.6, 29.4, 10.3 |
| 48 | 60 | Default | Over 60, over 60, 13.9 |
| 48 | 60 | The trigger | 2.9, 2.9, 2.8 |

The median was under 1 s in every run. These are Java 4.4.0 producers with stand-ins for the brokers, on one shared 32-core machine (`-Dit.test=DeadBrokerTimes`).
Consumers, Java 3.9 and librdkafka were not measured.

## A silent region

A Java client waits one request timeout, and then one trigger for its old brokers and one for each silent bootstrap server that
it tries. So give `bootstrap.servers` two or three brokers of each cluster. A transactional producer waits one more request
timeout for each of its coordinators. Where brokers answer well within it, a shorter request timeout helps further.

Seconds from the command until the last client of a drill had crossed, as the range of four runs each:

| `request.timeout.ms` | Last write or read | Last new commit |
|---|---|---|
| 5000 | 12.1 to 15.7 | 21.4 to 25.5 |
| 3500 | 10.0 to 12.3 | 14.5 to 29.9 |

The drill was `smoke` with `steps = failover-silent`, 1 MB/s and a 60 ms round trip, on one 8-core machine.

## Each library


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
