# Slow is not lost: holding writes back

[A later entry](slowing-only-what-is-late.md) changes when a degraded link does this.

## The problem

A default link [degraded under a load that its line could not carry](bugs/degrades-at-full-size.md), [even for a burst](bugs/burst-degrades-a-moving-standby.md), and then [did not return](bugs/no-return-at-full-rate.md).
We had thought that this needs dozens of machines. A proxy that gives each connection 1 MB/s shows all of it on 2 x 3 brokers.

## Options

| Option | Verdict |
|---|---|
| More patience | It keeps a level link level for idempotent producers, and does nothing for a degraded one. Another producer's resends [grew a log to 351 MB for 25 MB acknowledged](bugs/resends-fill-the-log.md) |
| [The brake](returning-at-full-size.md): halve the rate for a minute | It moves the backlog into the producers' buffers. When it let go, the link fell from 66 to 162 MB behind in 22 s. Half of 2.5 times the line is still too much |
| Hold the answers again at once | Each outage of the standby would be followed by one of the writer. Not built |
| Mute a connection after its write | It needs no memory, but each connection gets a request in first. Sixteen of 1 MB are 16 s of that line. Not built |
| Refuse a write with a retriable error | The requests behind it on its connection would overtake it. Not built |
| **Hold the request before its append** (`Pushback`) | Chosen |

## The rule

A log may await receipts for as many bytes as crossed in the last 2 s, and 2 MiB more. So may all of a link's logs on one broker, or a hundred logs would each add their 2 MiB.
A limit on the age of the oldest record would come too late: one connection appends 64 MB before any record is old.

Writes beyond that wait in turn for credit, which is half of what the logs with a backlog get across. So a backlog shrinks under any load, and nobody is slowed while the standby copies twice as fast as they write.
The credit is pooled, since one log's turn on a full line can be many seconds away. Beyond a minute of backlog it is nine tenths, since halving production for hours is an outage too.

The same rule serves a level link, a degraded one and a rejoin. A new link is spared until it first holds, as the manual promised of a first copy, so one whose line is too narrow from the start never does. `Overload`, with its six verdicts and its rests, is gone.

## Sharing a full line

A line serves connections equally, and a connection its partitions. So a hot partition got 0.1 to 0.2 of 3 MB/s, and [a rejoin waited for it](bugs/rejoin-starves-under-load.md).

| Option | Verdict |
|---|---|
| Pool the credit of all brokers | If one narrow connection is the limit, the whole link sinks to that one's rate. Not built |
| The switchover's brake, on every broker | It halves brokers that have room. Not built |
| A broker that has found the line full writes half of its best rate in 10 s | Answers of 8 MB made that rate 1.6 MB/s where the line gave 1.0. 11 MB were left after 99 s |
| **Half of a running average of those rates** (`LineShare`) | Chosen. The rejoin ended in 70 s |

The halving now begins at a minute of backlog, not two. So it is over halfway after 60 s and ends within 120, as 0.5.0 promised. Nine tenths has no such limit, but slows only a load under which the link would hardly ever return.

## What counts as progress

| Option | Verdict |
|---|---|
| Any heartbeat of the standby's broker | A dead follower of the standby would then stall writes for Kafka's 9 s, not 1. Not built |
| **The standby names each copy that has replicated all it got, on a connection that is receiving** | Chosen. It is one more field of `SendReceipts`, which 0.5.0 ignores, and it is empty unless answers queue |

So a standby's broker that is alive and stands still for a second, as cold ones did at 2 x 48, still degrades the link. The writer cannot tell it from a dead one, and has promised to go on after `--degrade-after`. Raising that setting is the only trade there is.

## Runs

All on 2 x 3 brokers and 60 ms, but for the last, on a machine with a load of 100 to 200. One run each. Only the second was repeated after [the last mend](#what-went-wrong).

| Case | 0.5.0 (b2c90192) | Now |
|---|---|---|
| One partition is offered 1.5 times its connection | Degraded within 45 s | Level for the 75 s, at 0.98 of 1 MB/s, with 5 MB awaiting receipts |
| Three hot partitions, from 12 s behind | No return in 130 s | Level at the fourth look, 27 s after the first. The hottest got 0.2 to 0.5 MB/s meanwhile |
| A burst of 60 MB on 12 MB/s | Degraded | Level; acknowledged in 7.4 s |
| A rejoin with 33 s of backlog, under 1.1 times the line | Not ended after 124 s | **Not ended after 120 s.** [It stays open](bugs/rejoin-starves-under-load.md) |
| 100 MB at once on 1 MB/s, with `never` | 25 MB acknowledged, 351 MB in the log | All in 108 s, and 100 MB in the log |

Nothing was run at full size, and the cost in CPU of the two lookups for each partition of a write was not measured.

## What went wrong

The first form judged a return by how long a log had waited. A backlog of 47 MB that had come in two seconds passed for small, so the link returned at once, and no write was acknowledged until that had crossed.
The scripts passed all the same; their rate of 0.0 MB/s gave it away, which I first took for lumps. A return now also needs a backlog within twice what writes may add.

## The prices

- The slowest copy sets its producers' rate, for as long as it moves. A line that only trickles lets their sends expire, until an operator makes the link asynchronous or disarms it.
- Credit comes in the lumps in which a backlog crosses. In a traced run they were up to 2 s apart.
- Other topics on a held write's connection wait too.
- A held write keeps its bytes in the heap. Beyond an eighth of it, or two thirds of the write's timeout, it is dropped and its connection closed.
- Ninety producers with a timeout of 6 s sent 144 MB at once over 3 MB/s. Nothing failed or was lost, and the idempotent ones had no duplicate. Four of the 45 others had some, [each after an answer of Kafka's own timeout](bugs/duplicates-under-pushback.md).
- Producers no longer show this as `produce-throttle-time`. `check` has `producers-slowed`.
