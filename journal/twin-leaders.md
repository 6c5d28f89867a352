# Fewer, larger fetches

## Problem

At 2 x 48 brokers and a tenth of the rate, brokers were short of CPU and lag was 423 ms. Each standby broker had a feed
to every broker of the writer, with about five partitions on each. So nearly every batch crossed in a fetch of its own,
and then went to each follower in another. Profiles of 2 x 3 and 2 x 10 showed a second cost, which grows with the
partitions of a fetch session instead: Kafka looks at all of them five times for each request, and again at each wake.

## Options

| Option | Outcome |
|---|---|
| Lead each copy on the twin of its source's leader | Chosen: one feed a broker |
| Copy the writer's whole replica assignment | Not built. It needs clusters of the same size and racks. Taking one of Kafka's own placements that starts with the twin needs neither |
| Give each leader only two or four followers | Not built. It would save the standby most of its requests, but a dead broker's load would fall on those few, also after a flip |
| Move existing copies to their twins | Not built: Twinlog moves no data on its own |
| Long polls on idle feeds | Were there already. An idle feed makes 4 requests a second, not the 50 that we first assumed |
| A woken fetch looks at the waking partition first | Chosen, on both sides (`Wakes`) |
| Leave unchanged copies out of follower fetches | Chosen, on the standby (`RestingCopies`) |
| The same on the writer | Not built. It is 60% of a stock writer's CPU here, but Twinlog does not see those appends, and should not change how the writer replicates |
| A longer time between requests | A setting, `mirror.interval.ms`. The default stays 20 ms, since lag ranks above CPU |

## Measurements

Old and new in turn on one otherwise idle 32-core machine: 2 x 8 brokers, 1,200 partitions, 20 MB/s, a 60 ms round trip,
12 s after 45 s of warm-up. Old is the same commit without twins, [lanes](lanes.md), `Wakes` and `RestingCopies`. It
filled the machine, which is why its latencies are so bad. The reader was cold in both.

| | Old | New |
|---|---|---|
| Standby's cores | 10.3, 10.9, 10.4 | 4.9, 4.9, 5.0 |
| Writer's cores | 11.8, 13.1, 11.7 | 13.5, 13.1, 13.0 |
| Produce p99, ms | 3,081, 249, 247 | 75, 75, 42 |
| Lag p50, ms | 125, 86, 108 | 75, 68, 61 |
| Lag p99, ms | 2,663, 1,031, 1,272 | 551, 634, 530 |

The writer's CPU did not fall: stock followers fetch more often when they can.

The steps, from one profile each of 2 x 3 brokers with 600 partitions, on a shared machine. Cores of the whole standby:

| | With twins | And `Wakes` | And `RestingCopies` |
|---|---|---|---|
| All threads but the scheduler | About 2.0 | 1.7 | 1.4 |
| Request handlers and feeds, where these two act | 1.1 | 0.9 | 0.5 |

The last column also has the cache of how far readers may go, which took 0.2 of a core before.

## Wrong guesses

- That the wakes were the cost. Making them constant saved only about a sixth of the standby's CPU. More lay in the
  scans that every request makes, at about 20 microseconds a partition in all.
- That a slow rejoin at scale was the feeds' fault. The median standby broker was a third busy and three were at 80%:
  after a region restarts, a few brokers lead most partitions until Kafka rebalances, five minutes later. Each broker now
  asks for its own as soon as it is in sync (`Homecoming`). At 2 x 10 machines, 167 MB/s and 60 s away, a rejoin took
  76.5 s before that, with four brokers leading nothing, and 42.3 s after. One run each.

## Why leaving copies out is safe

A partition that a fetch leaves out is only not fetched yet. The follower's offset is recorded as before, since a request
that differs from the last is never left out. Every partition is read twice a second, and after any change of a link or a
leader. So a missed change can cost time, but no record and no place in the ISR.
