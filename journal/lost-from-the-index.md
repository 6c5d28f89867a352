# `lost` reads only what can change its answer

## The problem

After a lossless failover at 2 x 48 brokers, `lost` had not ended after 85 s. It read the new writer's logs from each cut to their present ends, to find retries and replayed copies.
The tally then ignored all of that but one fate: whether a transaction that was open at the cut had committed there.

## What was built

| Range | What is read |
|---|---|
| Lossless, alone in its partition, with nothing from before the cut | Nothing. The index has its number of records |
| Lossless, any other | Its pieces, and the writer's log up to the marker of each transaction that was open at the cut |
| Lossy | Its pieces, and the writer's log until each record that took effect has been found kept or replayed. A range of aborted records needs none of it |

A replay still reads to the end, since it must find every copy.

## Measured

Five brokers a side, 60 ms apart, on a busy machine. 1,500 suffixes, 160 of them with an open transaction. One run each, and every answer was the same 1,660 unacknowledged records.

| The new writer has written, MB | Before: MB read; s | With the stop at the markers |
|---|---|---|
| 30 | 45; 15.6 | 15; 9.8 |
| 330 | 347; 18.3 | 47; 10.2 |
| 630 | 650; 20.9 | 79; 8.3 |

The load was about 60 in the first column's run and 200 in the second's, so trust the bytes. They include about 12 MB of the command's own jars.

I had expected the second column to be flat. Each partition's one fetch asked for a megabyte, and a broker's answer had room for eight of those. So a scan's first fetch now asks for 32 KB a partition.

## Not done

After a lossy failover with records that are really gone, `lost` still reads each affected partition to its end. A retry or a copy carries its old timestamp and can lie anywhere, and Kafka's index cannot find the last old one.
Stopping after a producer's delivery timeout would be a guess: applications send again later, and `lost` would call those records gone. A search at the leader would save the line, but not the disks.

A lossless answer no longer fails if a range's pieces have been destroyed, since it does not read them. `quarantine export` still says so.
