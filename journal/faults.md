# Faults: which, and when

**Problem.** Faults struck 0 to 5 s after a command began. Most steps of a flip take 20 to 200 ms and the lease wait 4 s, so
nearly all of them landed in the wait or after the flip. Several kinds of fault had never been tried, and no rule looked at a
follower or at a compacted topic.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| When to strike | When a broker logs the step; the logs are read every millisecond | Polling `status`, which starts a JVM. Pausing the product at a test hook, which is exact but tests other code than is shipped |
| Which moment | Consecutive seeds take them in turn | A random draw, which leaves gaps in 30 seeds |
| A full disk | `prlimit --fsize=1` on the running node | A small file system, which needs root. The price is that the node's own log goes silent |
| Clock jumps | libfaketime, if the profile names it | Instrumenting Kafka's `Time`, which would miss the agent's own calls |
| A wiped controller | It returns once the others have a leader | At once, which Raft does not survive with or without Twinlog |
| Followers | Preferred leaders are elected after each fault, and all replicas' files are compared at the end | Reading leaders only |
| Compacted keys | Each goes out of use after 25 s | A fixed set, whose last writes would cover up every earlier mistake |
| Expiry or loss | Watchers record the log start whenever they fall below it | Guessing from a record's age, which is all that groups get |

## What the first runs found

| Fault | Finding |
|---|---|
| An old disk in the driver, as a failover opened | The broker got metadata that still named it leader before it could register, and the agent wrote its mark to `__consumer_offsets` under the old epoch. No truncation could find that, and the replica never caught up |
| Two unclean elections after a failover | One partition of 180 had lost an epoch from its file. Once that replica led, its followers truncated and fetched for ever. `epochs-filed` looks for this directly |
| The writer restarted while its standby was cut off, and then died | Clients with default settings took 34 to over 120 s to cross, since restarted brokers no longer named the standby's |
| A failover of an isolated writer | Light groups took an offset from the old writer and an epoch from the promoting cluster. We called it a false alarm and changed the light group. That was wrong: a client that does not validate would have skipped records, and the product was changed |

The first version of `epochs-filed` was wrong too: 1,322 of 1,440 replicas failed it, since the latest epochs are written late by
design and rebuilt after a crash.

## Rounds of seeds

Each round took new seeds of `chaos-small`, chosen beforehand, on the commit that mended the round before.

| Commit | Plain | Secured | What failed |
|---|---|---|---|
| c45907e | 26 of 32 | 2 of 2 | The rejoin's report lacked undone commits (2); a transactional producer was fenced (2); alarms about a compacted record (2) |
| 659fd43 | 26 of 30 | 8 of 10 | A producer was fenced as its coordinator moved (2); [a deleted key came back](a-cleaner-that-resumes.md); a failover that had succeeded was reported as refused; [duplicates after an unclean election](sequence-gaps.md); a log line of Kafka's |
| 84a43b1 | 28 of 30 | 6 of 6 | [A lost abort](compaction-and-unclean-elections.md#the-same-for-an-abort) made replicas differ; a follower logged a corrupt record |
| ad8d3d9 | 30 of 30 | 3 of 3 | |
| 69dfbd9, with a stricter checker | 3 of 4 | | [A write whose client had left](moving-clients.md#a-write-whose-client-had-left) was stored at a failover |
| 4ad68db | 5 of 5 | 3 of 3 | |
| 9f43b46 | 4 of 4 | | |
| d0666db, two of them with mostly unclean elections | 3 of 4 | | [A cleaning that left no checkpoint](compaction-and-unclean-elections.md#a-cleaning-that-left-no-checkpoint) cost one replica a value |
| a2aa1b3, likewise | 4 of 4 | | |
| 99a9d41 | 2 of 2 | 1 of 2 | [A SCRAM login was refused](authorization.md#an-unexplained-login-failure) |

The last round does not show that no fault is left. Several of those above struck once in 30 to 100 runs, and the next rounds found more.
Most wrong answers needed an unclean election on the writer, so ten runs of nothing else found more than thirty mixed ones.

`chaos` itself passed seeds 1101 and 1102 at 0888929 and 996bfbd. Seed 1103 ran beside the second, and we stopped it when the machine's memory ran out. With capped heaps, 80001 and 80002
ran side by side at half the speed, and so wrote twice as much. We stopped one at its sixth step, and the other filled the disk at its ninth. So two at once gain nothing. At 4ad68db, 73114 passed and 73109 failed: a coordinator stored a version 1 producer's new epoch just as it was being stopped, and the next
one fenced the retry. Kafka does not store the previous epoch. The agent [now does](assumptions-about-clients.md#a-new-epoch-whose-answer-was-lost).

Seed 80003, at 9f43b46, [stored a retry twice](forgotten-batches.md). It also failed for five transactions that the drill's own elections had kept past their timeout, which the
[checker](checker.md) now excuses.

At dd20cbd we tried to fit thirty seeds into less time, by starting each during its predecessor's last step. Seeds 141272 to 141275 passed. (141271 had passed before, and a first
try of 141272 was cut short by a shutdown.) Then 141276, slowed by system tests beside it, overlapped its successor for four minutes, and the two filled the disk. It broke none of P1 to P6, but
brokers lost their disks during `verify`, so it failed and ended the series. The load keeps its rate when the drill slows down, so each delay costs disk too. A secured `chaos`, seed 867401,
met the same end at its ninth step, beside another drill. Run one at a time.

The refused failover was the command's mistake. The driver's disk was wiped before it had answered, the next driver finished the flip, and the repeated
order met a cluster that was already the writer. An ID in the order would tell it from a command to the wrong cluster, but needs a change to what is stored.
The command reads the link's generation before it orders, which needs none.

## A rejoin that waited without saying why

`SuffixIT` once hung for 15 minutes. After a region's crash Kafka had elected one broker alone for every partition, and the test stopped that broker 0.3 s
later, before two internal partitions had another replica in sync. Waiting is right then, and the test now waits for all replicas first. But the command
said only that some partitions were not ready. It now names those without a leader. We first meant to save to another partition of the quarantine instead,
and dropped that: a partition of the group offsets had no leader either, and nothing can stand in for it.

## Fifty flips

The first run failed `no-growth` twice over. Neither was a leak.

| Growth, from flip 15 to 45 | Cause |
|---|---|
| About 580 descriptors a broker | Each truncation rolls a segment, which has a log file and often an index of aborts. They go with retention, and are now counted apart. So are the metadata snapshots that the drill asks for |
| 8,383 KB of heap on one controller, in one step | The size of one more of the five 8 MiB buffers that Kafka's Raft client may pool. Growth must now show in two successive parts of the run |

A second run failed on the indexes of aborts, which were not yet counted with their segments. The third and fourth passed. In them
the most that a node grew was 5.6 and 8.8 MB of heap, 11 and 12 threads, 48 and 25 descriptors, and 3 and 8 KB of metadata. A
controller gains about one socket in two flips, which is within the rule. We think that these are the brokers' pooled connections, at
most 32 each, but did not show it.

Seed 1 at 99a9d41 raised a false alarm: the metadata of east/101 went from 74 to 89 KB, in a series that swung between 34 and 104 KB.
A snapshot holds the recovery point's pieces, which pile up to 64, are merged to about 32 and start afresh with each generation, so
its size depends on its moment. The first replacement counted each mark once. It was not strict enough: it missed one more lane a
flip that stays behind for good, which the whole size had shown 32 to 64 times over. The second subtracted the point and counted its
stray pieces, marks and lanes. One run, seed 2 at 8ba5ab4, passed its 40 switchovers and 10 failovers. From
the second flip on, whole snapshots swung between 31 and 105 KB, while every node's medians stayed at 28.4 KB of metadata, 132 marks, 2 to
6 lanes, and no stray piece or stuck lane. The most that a node grew was 8.8 MB of heap, 8 threads, 33 descriptors and 28 bytes of metadata.

A second reading resampled that run's series some thousands of times, and found two more leaks that only the old rule saw. So the whole size is judged again, by its upper quartile,
and lanes have less slack.

| Leak in each flip | Old rule fails | Second replacement | Now |
|---|---|---|---|
| None | 7 to 11% | 0% | 0.1 to 1.1% |
| 200 bytes outside the point | 26 to 30% | 100% | 100% |
| One more mark in each piece | 99 to 100% | 0% | 99.6% |
| Half a mark | 78 to 80% | 0% | 48 to 57% |
| One more lane, in 8 pieces | 94 to 98% | 0% | 100% |

## Retention that overtakes a reader

A run with 20 s of retention and a region away for 58 s cannot vouch for its records, so it must fail, but not as a
loss. The first such run reported 63 breaches of P1 and P6 beside `read-before-expiry`: a lost region's watcher had read past the
cut, so lost records stayed in its log, and its gap began too late. With both mended, the same recording fails that one rule.

A run with 45 s of retention and an unclean election showed the reverse: watchers that started over after the truncation were
overtaken at offsets which they had read long before. Their earlier readings now fill such a gap.

## The load's own cost

In `chaos-short` 134 MB of the load's 4 GB heap was live, and its largest users of CPU were the JVM's compiler and Kafka's own
clients, not the drill's code. A young generation of 256 MB did not help (3.7 GB resident, against 1.8 GB in a run with other
faults). With `-Xmx1g` a secured `chaos-small` passed in 1.6 GB. Nothing was changed: one cap does not suit every profile.
