# Slowing only what is late

This changes [the rule that holds writes back](pushing-back.md), mostly for a degraded link.

## The problems, and how we knew

| Seen | Cause |
|---|---|
| At 2 x 48 and 2 GB/s, a degraded link cut its producers to 59% of stock Kafka's rate, and never became level | `LineShare` took the line for full if any one log had a backlog. In a simulation one such log cut the other 249 to 40%, on an unlimited line |
| After an outage of 133 s that had cost one stall of 1.7 s, writes took 70 s. The load was 1.5 MB/s, and the line 2.3 | Producers were halved although the standby was catching up by itself. At first they got 0.12 of the line, since credit came only with the first large answers |
| A topic that the broker compresses got 16 of 40 MB/s, with 1.1 MB/s on the line | A write was charged at its request's size |

Halving a producer that has a schedule gains nothing by itself. The backlog moves into the producer's buffer, and all of it has crossed at the same time as before. It is worth its price only where the backlog would not shrink.

## The rules

1. **The line is full only if the standby says that most of a broker's waiting logs are queued.** Otherwise there is no share of the line, and a log with a backlog of its own takes no spare bytes from the others.
2. **A degraded link first watches** (`Slowing`). It slows producers once a broker's backlog has grown by a quarter and 4 MiB, or the link's has stopped shrinking. That is judged after half of the time that the backlog needs to cross, and 15 to 60 s.
3. **It lets go** once slowing has shrunk nothing for 30 s, or 150 s where it takes only a tenth of the line. `check` says `not-catching-up`. All brokers try again at each fifth minute of the clock.
4. **It returns once each backlog would cross in 5 s,** and no longer by the age of the recovery point. While a full line is gaining by itself, it first catches up: otherwise every write would wait those 5 s.
5. **A write is charged at the rate at which its log has grown** for the writes of the last 2 s (`Shrinkage`).

## Options

| Option | Verdict |
|---|---|
| Always leave producers nine tenths | A flood would keep a backlog of a minute for ten. Not built |
| Watch for a fixed 10 s | Each of 24 connections begins with an answer of 1 MB, so by reading nothing crosses 2.3 MB/s for 10 s. And a flood would add 10 s of itself. Hence both the growth and the time |
| Call the line full by the writer's own waits | With three brokers, one slow follower delays two thirds of the logs. The standby's word tells the two apart |
| Each broker tries again after a rest of its own | Each would find the others' backlogs growing, and fail. Not built |
| Settle a write when its append returns | It leaves 25 ms of uncompressed bytes charged, and charges credit in full during a backlog. Not built |
| Return by backlogs always | A broker does not know a backlog before the copy's first receipt, and measures none behind a throttle. A first copy and a throttled link still go by the point's age |

## The prices

- A load of 0.9 of the line is not slowed, so a backlog of a minute then leaves the link unprotected for ten.
- A flood first adds a quarter to the backlog.
- A link that has let go wrongly waits up to five minutes for its next try, and its logs may expire uncopied meanwhile.
- Refused writes and duplicates look like compression. After a second of nothing else, a simulated flood got under 20 MB in.

## Runs

One run each, on a busy machine. Nothing here has run at full size.

| Case | 0.5.1 | Now |
|---|---|---|
| 2 x 3, 1.5 MB/s on a line of 2.3, the standby dead for 100 s. The first 50 s of its return | Producers got as little as 0.28 MB/s, and a quiet topic's write took 2.0 s | All 1.5 MB/s. No write took over 0.14 s |
| 20 MB/s to a topic that the broker compresses | 13.2 MB/s | 19.9 MB/s |

`PushbackTest` fails if the line always counts as full, or without the watching, the letting go or `Shrinkage`. Letting go, and `not-catching-up`, have not run on real processes.

On 2 x 12 separate machines at 500 MB/s the link never degraded, so that run says nothing of these rules.
