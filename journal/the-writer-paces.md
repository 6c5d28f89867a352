# The writer paces the stream

## The problem

At 2 x 48 brokers, release 0.3.0's new standby lagged 9.5 s at p99 after a switchover, against 2.3 s in 0.2.1. Nobody had profiled it.
[The figures](mirroring-0.4.md) are on their own page; this one has the cause and the design.

## How the cause was found

One run of a6969e9 at 100 MB/s, with each thread's CPU sampled, Kafka's request times, `status` every few seconds, and then a line of logging added to the running feeds.

1. **Over 99% of the partitions were level at nearly every look.** A few were 2 to 11 s behind, before any flip, and they had not *arrived*. So the standby's followers were not the cause.
2. **After a switchover it did not pass.** Two minutes later one partition was 55 s behind, and the switch back was refused. There were 610 connections where 48 would do.
3. **Each feed's own numbers gave the loop.** A typical one had 32 requests in flight, got 10 to 15 answers a second, measured a delay of 2 to 3 s, and allowed 16 KB an answer.

| Step | Why |
|---|---|
| A writer that is 80% busy answers a connection every 50 to 90 ms | Kafka reads a connection's next request only after the last is sent, and each passes several queues and waits up to 15 ms for records |
| 32 requests queue there, for 3 s | The feed sent one every 5 ms for a round trip, and had measured that trip as 100 to 230 ms, on the same busy writer |
| Answers shrink to 16 KB | The time since the request was taken for a queue on the line |
| A hot partition falls behind | 16 KB at 12 answers a second is 200 KB/s |
| Eight connections for backlogs open, and those for level partitions double | Each saw light traffic, and so took the fastest pace |
| The writer gets busier, and each move of a partition waits behind the 3 s | Back to the first step |

Any pause starts it: a flip, a cold compiler, or the start of a recording. The logging and the recording made this run worse than the ones before it.
Release 0.2.1 had the same signal, but a quarter of the requests and four times the bytes in each.

**A second fault was in every release.** Kafka notes a partition's high watermark, and then reads up to the latest one. So an answer can hold a record beyond the watermark that it reports, which the standby refuses.
It then aligned the partition again, for 150 to 1,270 ms. That happened 39 times in 20 s. One stalled partition holds up the recovery point, which is why the point was a second old in steady running.

## Wrong guesses

- The earlier journal said "it is the new standby's first half minute", and to look at the quiet session, the followers' period and the proofs of prefixes. It was none of them, and it needs no flip.
- That the fetch session cache was full. The sessions that ended were those of emptied connections, as far as the counts show.

## Options

| Option | Outcome |
|---|---|
| Go back to 0.2.1's pace | Not built. It keeps the wrong signal, and gives up the lag of light traffic |
| Cap the requests in flight | Not built. Any cap is too many for a slow writer or too few for a long line |
| The writer dials the standby and sends calls of our own | Not built. It loses zero-copy and the topics' ACLs, and needs both directions through every firewall |
| Several answers to one request | Not built. Kafka's network layer allows one |
| **Requests are leave to send, and the writer decides when** | Chosen |

A request that queues on the writer costs a record nothing, since it is read only when its turn comes. So the queue is a window, and only three things had to change.

- **The writer serves the stream itself** (`Streams`), in place of Kafka's fetch session. Kafka tells it of each new high watermark, and it reads only those partitions, through Kafka's own read path.
  A sweep four times a second finds new log starts and epochs by comparing numbers. That removed a hook, the connection for quiet partitions and the narrowing of sessions. A standby of 0.2 or 0.3 speaks the same protocol.
- **The writer paces** (`Pace`), by the rate of its own answers. A slow writer sends fewer and larger ones by itself.
- **The standby measures only the line** (`Transit`), from the writer's clock in each answer, and keeps as many requests out as were answered in a round trip and 250 ms (`Window`).

Two thresholds moved with it. A partition leaves the shared connection for a backlog over 2 MiB or 2 s, and no longer for any of 100 ms. Connections double for answers that are full or 200 ms late, and not 40 ms.

The same run with this change kept 48 connections through a cold start. Five seconds after mirroring began again, a sample of 240 partitions had a median lag of 77 ms.

## A batch too large for a shared connection

One 15 MB batch held up its neighbours for as long as it took the line. The writer now withholds a batch over 8 MiB for up to 3 s and says so, and the standby moves that partition first.
Slices would have spared that partition the few round trips of the move, but need a protocol of our own.

## An unclean election in every partition

With 0.2.1 the last truncation came 12 s after the election, and with the notes for followers that 0.3.0 added, 19 s. The standby's controller was the bottleneck, and logged that its queue was overloaded.

- Each standby broker aligned with each of 16 sources by itself, and stored a note for each follower every time: 28,000 records of the metadata log.
- Each of the controller's operations copied all of those settings three times, and compiled a regular expression for each key. Every broker did the latter for each new image.
- Each change of any topic made every broker answer all of its followers at once, on the metadata thread.

Concurrent alignments now share one store, the expression runs only for a key of another version, and only a change of a partition that the broker led concerns its followers.

## The port to 0.5.0

The stream was written for the shelved 0.4.0, and ported by feature. The figures above are that release's; it was not run at that size again.

- The writer's half is the package `feed`. The standby's stays in `mirror`, whose classes share their fields with it.
- The writer trims each answer at the [local mark](bounded-watermark.md) that it took before the read. So no record lies beyond the end that an answer reports, and the repair of that end has gone.
  The standby still takes such a batch, from a writer of 0.3.1.
- Kept from 0.3.1: the test for new gaps in a stale copy, and a connection's end at a superseded login.
- The rolling upgrade from 0.3.1 was run once under load (`upgrade.py`, plan `mixed`), with both releases on both sides. It found no fault of mirroring.
- Replaced tests: `PaceTest`, `ActivityTest` and two of `AwkwardTopicsIT`, [checked by another model](replaced-tests-0.5.md).
