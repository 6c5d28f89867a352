# What a first flip compiles (nothing is built)

## The problem

At 2 x 48 brokers the compiler took 29 to 44% of each JVM's CPU in the 9 s around the first switchover. Loading classes early had gained nothing. The plan was to warm the code that a standby has never run, on private objects.

## Measured

One drill of `reference-wide` on a synchronous link, with 300 partitions, 5 MB/s and three switchovers, the first after 80 s. JFR recorded every compilation and deoptimization on JDK 17. The machine's load was about 70,
and each broker had one thread for the optimizing compiler, C2. The times are that thread's, by the clock, so 9 s means that it never rested. Each cell has the range over three brokers, in a window of 9 s.

| The first writer | Quick compilations | Methods deoptimized | C2, s | Of that, for methods that it had compiled before |
|---|---|---|---|---|
| Before | 157 to 265 | 7 to 14 | 2.5 to 3.9 | 0.3 to 0.5 |
| First flip | 1,755 to 1,975 | 341 to 356 | 8.5 to 8.7 | **8.1 to 8.4** |
| Second | 352 to 458 | 47 to 54 | 8.5 to 8.9 | 5.5 to 6.0 |
| Third | 525 to 627 | 66 to 82 | 5.8 to 6.5 | 2.4 to 3.5 |

| The first standby | | | | |
|---|---|---|---|---|
| Before | 107 to 202 | 2 to 6 | 1.2 to 1.8 | 0.2 to 0.5 |
| First flip | 1,841 to 2,016 | 236 to 245 | 8.1 to 8.5 | **7.4 to 8.3** |
| Second | 581 to 756 | 165 to 191 | 8.8 to 8.9 | 6.1 to 7.3 |
| Third | 442 to 542 | 38 to 44 | 7.8 to 8.4 | 2.0 to 3.2 |

**The dear part is warm code that is thrown away, and not cold code.** New code costs the quick compiler 2 to 3 s. But over nine tenths of C2's time goes to methods that it had finished, and that met a branch or a class of the other role:
`unstable_if`, `class_check` and `bimorphic_or_optimized_type_check`. About a third of the deoptimized methods are Twinlog's, a third Kafka's, and the rest the JDK's and libraries'. Until C2 gets back to them, the hottest paths run in slower code.

The dearest were `UnifiedLog.analyzeAndValidateRecords` and `updateProducers`, `DelayedOperationPurgatory.checkAndComplete`, the network threads' `Processor`, `LocalLog.read`, `ReplicaCoverage.readable`, `Wakes.begin`
and Jackson's `BeanDeserializer`, at about 0.5 to 3 s each.

## Options

| Option | Finding |
|---|---|
| Run the other role's code on private objects | By reasoning it reaches the quick compiler's share and the log's methods. The purgatory, the network threads and the request handlers see the other role only in real requests, and warming must write no real log |
| No speculation: `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | One more drill: 17 to 26 methods were deoptimized at the first flip, a tenth or less. But C2 was still busy with its first work before the flip, and spent 4 to 7 s on the few that remained, mostly for `speculate_class_check`. That run had a load of 150, and its flips took twice as long, so it shows neither a gain nor the steady cost |
| A planned switchover and back, once a pair carries load | The third flip deoptimized a fifth as many as the first. It must be repeated after each restart |

## Without speculation, on an idle machine

32 cores, 2 x 3 brokers 60 ms apart, 1,200 partitions, 45 MB/s, logs in memory. Six drills in turn, each with one switchover after 47 s of load. Every second one ran its nodes with
`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0 -XX:-UseTypeSpeculation`.

| | The JVM's defaults | Without speculation |
|---|---|---|
| The last write, ms | 2,668, 1,831, 1,914 | 1,838, 1,915, 1,559 |
| The last transaction | 6,515, 3,171, 4,871 | 3,094, 3,324, 2,822 |
| A writer's cores | 3.64, 3.76, 3.77 | 3.90, 3.85, 3.85 |
| Taken by the host, % | **8, 2, 3** | 0, 0, 0 |

**That proves no gain.** The host took time from just the three runs with the defaults, and their flips are slower in that order; the first also missed its rate. The calmest of them is as quick as the others.
The options cost about 2% of a writer's CPU. C2 still took 0.5 to 0.7 cores of each writer, so these brokers were not warm, and had less to throw away than one that has run for days.
A first flip here takes 0.6 to 1 s longer than [a later one](prepared-switchover.md#what-each-change-gave), with the options too.

## Next

Repeat it after five minutes of load, on machines of eight cores, where the compiler takes a third of the CPU. Recommend the options only then.
Warming private objects stays unbuilt: it cannot reach the methods that are thrown away.
