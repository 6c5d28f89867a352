# Finding the slow machine

## The problem

A trial of 0.5.1 froze one broker of the standby for 400 of every 500 ms. Writes went from 103 to 452 ms, `check` said `READY`, the console was green, and nothing named a broker.
`status` had only samples of lag, which mostly missed the stalls. The stages of a write could be seen only with a probe that we attached by hand.

## How the stages are timed

| Option | Verdict |
|---|---|
| A thread that looks at the logs each millisecond, as `bench/probes/Stages.java` does | A thousand wake-ups a second, on brokers that should be quiet when idle. Not built |
| A time in each receipt, so that the writer can take the standby's part apart | It changes the protocol, and shows nothing on an asynchronous link. Not built |
| **A `Stopwatch` for each led log, driven by the hook on the watermark** | Chosen. Kafka works the watermark out after each append and each follower's progress, on both sides. So one call sees the append, each follower and the replication, with no new hook |

Each stage is timed by one broker's clock, and nothing on the write path crosses the line. The driver gathers the summaries with the rest of `status`.

- A log starts a timing at most every 100 ms, whether or not the last has ended. With one at a time, a stall of a second would count once, beside ten quick appends.
- So a busy partition counts no more than one with ten appends a second. A slow hot partition shows in `RECEIPT`'s slowest 1% and mean, and not in its median.
- The buckets are fixed, as Prometheus needs them. Kafka's own histograms sample, take a lock, and cannot be added up over brokers.
- The JMX exporter takes the ending `_bucket` for its own, as far as we know, so the series is `twinlog_waits_total`.
- A frozen broker cannot time what waits in its sockets. So each also times how late its own timer fires, five times a second at random moments. That proved the clearest sign.

## Judging

The suite runs `check` in hundreds of tests on a machine that is far overloaded, and operators will page on it. So a finding never fails `check`, and needs all of these:

1. **It lasts.** Time is cut into slices of 5 s. The figure is the mean that four of the last six slices reached, each with ten samples or more. A freeze or a flip of 15 s shows nothing.
2. **The link carries load,** by the same rule.
3. **It stands out,** by a least time and by a multiple of the other brokers' median (`Yardstick`). A cluster that is slow all over names nobody, and the runbook then reads the table.

Means are compared, since a broker that stands still half of the time can have an ordinary median. In the first run below its median pause was 2 ms.

A slow broker makes its partners look slow. So what a broker shows by itself comes first: pauses, appends, its queue. Its pairs are then left out. A leader is named if most of its followers are late, then a follower if most of its leaders say so, and the line last.

## Runs

2 x 3 brokers, 60 ms apart, 200 records a second, on one machine of 32 cores at a load of 40 to 200. One run each.

| Fault | What `check` said |
|---|---|
| None | Nothing |
| A standby's broker stands still for 100 of every 200 ms | That broker: its timers are 25 ms late, against 1 |
| A writer's broker, for 400 of every 500 ms | That broker: 159 ms against 0. Its twin's round trip of 360 ms, and its leaders' replication of 165, were not blamed |
| A standby's broker of 0.5.1, the same, beside brokers of both releases | That broker, as a follower: 168 ms against 2 |
| A standby's broker, for 850 of every 900 ms | That broker's pauses, and that it was bypassed |
| The line loses 0.1% of its packets under Reno, with one partition of 3 MB/s | `line-lossy` after 30 s, with the writer's broker, and BBR as the remedy. The machine resent 0.05%. An earlier form of the rule saw only 1% |
| A line of 200 KB/s under 205 | `line-slow` after 30 s, as full. Two earlier forms of the rule called it lossy, and missed it |
| A broker with `max.connections.per.ip=1` | `cannot-connect` within 12 s, with that broker. Its remedy now names such limits |
| A switchover | Nothing about slowness, 12 and 34 s later |

JMX exporter 1.0.1 and Prometheus scraped two brokers: each new panel's query gave data, and `TwinlogSlowBroker` became pending with the broker's name.
The timing takes about 0.55 µs of CPU for a write to one partition, in a loop of one thread over 250 logs. Whole brokers were not compared.

## Wrong guesses

- **A long round trip means a long route.** A seeded test of an evenly busy machine named a route at once. The least excess is now eight times the brokers' mean pause.
- **A machine that resends has a lossy line.** Java cannot ask about one connection, so the count is the machine's. With no loss at all an overloaded machine resent 0.15% of its segments, and the first rule called a full line lossy.
  Resends now count only where receipts are late for no other reason, and from 2% under BBR. If small calls queue too, the line is called full. The text says "seems".
- **Lost packets show in `LINE QUEUE`.** They hardly do: a capped partition moves to a connection for backlogs, which is not timed, and the others stay quick. The rule uses what is left of the wait for receipts.
- **A full line shows in `LINE QUEUE`.** A very full one brought under ten answers in a slice, and nothing was named. Longer round trips, with receipts that are late for no other reason, now count too.

## Left

- A full line [can get a sound broker bypassed](bugs/full-line-bypasses-a-sound-broker.md), which is then shown as slow.
- A slow disk, a slow handler and a long route to one broker were tried only as figures in `SlownessTest`, as was 2 x 48.
- Commits of offsets and transactions are not timed.
- A hot partition that is capped, among hundreds that are not, hardly moves its broker's mean. `check` then shows only `producers-slowed`.
