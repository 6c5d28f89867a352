# Who is last on 2 x 12, and why

## The questions

[Two](full-size-0.6.md) [runs](dozen-on-slow-machines.md) on separate machines left tails that nobody traced. One machine shows none of them: it cannot carry 42 MB/s a broker with a slow host among them. 2 x 12 is the smallest size that did.

1. What are the last partition, group and transactional producer of each flip told, and when?
2. Why do light producers fall minutes behind, while stock ones take seconds?
3. What limits a rejoin's copying?
4. Do stock Kafka's own readers keep up with a retention of 90 s?

## The run

Commit 261a66a9, a default link, `dozen` by `bench/machine` with BBR, no TLS, `TRACE=1` and `bench/probes/Watch.java` on every broker. One run each on the same machines, for 75 core-hours. [The drill's own tables](tails-on-a-dozen-tables.md) have every period. Brokers go by their IDs.

**The draw was harsh, and stock Kafka carried only 377 of 500 MB/s.** So both then ran at 280. Hosts took 12 to 19% of the median broker's time, and 40 to 58% of the worst, which changed from minute to minute.
The link never degraded before the failover, the failover was lossless, and **every promise held** over 22 million records.

**A mistake:** flight recordings ran on brokers 16 and 17 through the first switchover and the failover, and on 4 and 16 in the rejoin. 16 is west's driver. In the first switchover's pause those two were 7 to 13% idle and the others 80%, so its times are partly the probe's.

| Typical / slowest 1%, ms | Stock Kafka, 500 MB/s | Stock Kafka, 280 | The link, 280 | The limit |
|---|---|---|---|---|
| Carried, MB/s | 377 | 278 | 283 | Stock Kafka's |
| A stock producer's write | 334 / 8,159 | 43 / 301 | 211 / 2,097 | 103 / 361 |
| A light producer's | 15,335 / 84,410 | 627 / 1,917 | 918 / 6,193 | |
| A commit, protocol 2 | 1,835 / 9,175 | 134 / 1,147 | 647 / 4,850 | 254 / 1,267 |
| The median writer: JVM, kernel, disk, host, idle, % | 20, 13, 1, 11, 51 | 31, 12, 0, 12, 37 | 32, 11, 0, 17, 35 | |
| The median standby | | | 26, 11, 1, 19, 36 | |

A standby broker that was frozen for 6 s cost no probe more than 2.6 s, and the link stayed level.

| s from the order: half / 90% / the last | First switchover | Second | Failover, 5 s after a kill |
|---|---|---|---|
| The limit: three round trips or one, and stock Kafka's slowest 1% | 0.48 | 0.48 | 0.36 |
| **Flip time** | **30.4** | **13.8** | **20.1** |
| The fence; the handover; open | 6.6; 8.0; 10.5 | 0.5; 4.4; 4.8 | Open at 1.3 |
| A partition acknowledges a write | 12.0 / 13.7 / 30.4 | 5.9 / 7.6 / 13.3 | 1.8 / 3.3 / 7.2 |
| A group reads | 11.9 / 12.9 / 13.8 | 5.9 / 6.9 / 8.4 | 1.6 / 2.5 / 11.1 |
| A transactional producer is across | 13.2 / 16.9 / 24.9 | 7.5 / 10.0 / 13.8 | 6.3 / 11.0 / 20.1 |
| Until 90%, the median new writer: JVM, kernel, disk, host, idle, % | 33, 9, 1, 6, 50 | 26, 8, 1, 10, 51 | 35, 12, 1, 3, 43 |

## 1. The last clients

Machines were half idle, and waited for Kafka's replication. **For about 15 s after an opening the slow appends took 1 to 5 s,** against a typical 0.15 before, while the pause's backlog went through the replica fetchers.
The coordinators' logs share those fetchers, and waited as long as data. Everything below multiplies that time.

### The last partition: later batches overtake earlier ones

One probe's partition in the first switchover, in s from the order:

| When | What it was told |
|---|---|
| 6.8 to 10.8 | The old writer refuses its batches. It holds a refusal for 3 s, and takes a connection's in turn, so five stay there until the opening |
| By 8.6 | The standby's metadata names the new leaders, as soon as it is promoting. The client sends them its next batches |
| 13.9, 22.7, 25.9, 26.7 | Each of those is out of order. A write with any refusal is not read past, and its other partitions await their receipts. So they are answered in turn, and fill the client's five places |
| 27.4 | Only now is the oldest batch stored |
| 30.4 | Its receipt has come. Java then sends the retried batches one at a time, so the slowest 1% of probes took 43 s |

The probes had about 320 such answers in each switchover. After the failover, where the old writer held nothing, the last partition took 7 s. This may be the probe that [the last trace](last-clients-of-a-flip.md) could not explain.

### The last transactional producer: seven or more replicated writes in turn

No back-off of a server is left. The failover's last, of protocol 1:

| Until, s | Step |
|---|---|
| 1.3 | It finds the coordinator |
| 7.3 | `CONCURRENT_TRANSACTIONS`, which means that markers are being written |
| 7.8; 9.8 | It adds partitions, and its writes are refused, so it must abort |
| 11.6; 13.2 | The abort; a new epoch |
| 16.1 | Two addings |
| 18.6; 20.1 | The writes; the commit |

That wait for markers was 2 to 6 s in all three flips. Markers go to the data partitions, so they stay behind the backlog even if the coordinators' logs get a fetcher of their own.

### The last group: the drill's own client

After the failover every stock group was fetching from all of its brokers within 3.8 s, and the last light group read after 11.1. Light groups shared one connection to each coordinator.
Kafka answers a connection in turn, and answers a stable `OffsetFetch` only once earlier commits are replicated. So one that queued took up to 7.7 s, and this group needed two, since it had seen the epoch before the raise.

**Each light group now has its own connection to its coordinator,** as a real one has. That is more load: groups no longer skip commits while another's is under way.

## 2. Light producers

**They fall behind on stock Kafka in the same way:** 113 s at 500 MB/s, where stock producers' longest write took 14. At 280 neither stock Kafka's nor the link's did.

A light producer writes 100 KB/s, with one batch of at most 256 KB in flight, to its three partitions in turn. So it falls behind for good once a batch takes over 2.6 s, and one slow broker of its three can do that.
At 500 MB/s the mean batch took about 3.3 s, and 4,950 times 256 KB in that time is about the rate that was carried. They are timed from their schedule, so the figure is a backlog and grows with the run.

| Stock Kafka, by leader | Requests a second on a connection | ms in flight | ms before it could be sent |
|---|---|---|---|
| 280 MB/s: the quickest; the slowest | 44; 7.2 | 114; 731 | 10; 85 |
| 500 MB/s | 11.5; 0.6 | 294; 8,584 | 33; 1,393 |

The time in flight is five requests' worth, since stock Kafka answers the shared connection in turn. A link reads past a waiting write, so this favours the link. **Compare writes by the stock producers.**

A wrong guess: that producers of a hot partition starve each other, as a request has one place for it. A batch lost that place 0.1 times on average.

The light producers were left as they are. A default Java producer has less in flight for three partitions, and more room would only hide a slow broker for longer.

## 3. The rejoin

It took 61 s until level, for 12 GB, or 43 s of backlog. By each partition's ends on both sides:

| s from the order | MB behind | Partitions behind by over 1.5 MB | What limited it |
|---|---|---|---|
| 3 | 11,290 | 1,603 | Aligning, and the first steps |
| 12 | 3,939 | 491 | Sound brokers took in 210 to 250 MB/s, and the first were level |
| 24 | 1,330 | 167 | Brokers 7 and 9 lost 40 to 50% to their hosts, and took in 110 to 180. Until 15 s much of that went to following the others' copies |
| | | | Broker 5 was half idle. Its source, 17, was 6% idle, with a round trip of 250 ms and 10 MB queued on each connection. A larger window would gain nothing |
| 42 | 126 | 9 | A broker's partitions share alike, so the hottest on 9 stayed 45 MB behind from 15 to 39 s |
| 52.8 | 52 | 1 | The recovery point waited for that one |
| 61.5 | | | 8 s passed before the writer held again |

So **the slowest machines set the time, and nothing went round them.** The limit is about 12 s, at the 85 MB/s by which the quickest brokers' lag fell.
`partitions` took 15 s beside this, with its threads waiting on appends to the history and the quarantine, which replicate behind the copying.

## 4. Stock Kafka's readers

At 280 MB/s they kept up: the check broke only `one-writer`, as it must with one cluster. That run lasted two minutes. At 500 a group was 53 s behind after 105 s, and nothing had expired yet. That load never ended, so it was not checked.

**A light group that retention overtook never read that partition again.** It took the log's start from the refusal, where Kafka gives -1, so it asked for offset 0 ten times a second for good. Each refusal counted as a violation.
Staged on one machine with a trimmed log, four groups broke `clients-resume` and were refused 1,700 times; now they read on. That fits the four groups and much of the 9,433 of [the run at 2 x 48](full-size-0.6.md#the-check), though not why they were overtaken. They ask where the log starts, and being overtaken still fails the drill.
