# A high watermark that never moves

## Problem

With a failed log directory on each side, a switchover's old writer never finished its rejoin: two runs of two waited at
"replacing group offsets". The new writer's marks were on the disk of every in-sync replica of two `__consumer_offsets`
partitions, yet above their high watermark, two minutes later. So they were never mirrored.

Our first guesses were a directory assignment that the epoch jump had overwritten, and the coordinator stalls that had just been
fixed. The metadata log and the checkpoint files ruled out both.

Kafka holds the high watermark for a replica outside the ISR that was caught up lately and whose broker is live. After a disk
failure that lasts `replica.lag.time.max.ms`. It then looks again only when a follower's log end moves. Under traffic nobody
notices. But a cut's markers, a coordinator's mark and a last mirrored batch are often a partition's last write.

## Options

| Option | Verdict |
|---|---|
| Write a filler record after a timeout | Not possible in a copy, and each waiter would need its own |
| Raise the leader epoch | Makes clients and mirrors start over, for something local |
| Ask Kafka to look again, every 2 s, where the high watermark is below the log end | Chosen. It is Kafka's own rule, through the method that mirroring already calls |

Kafka's own wait remains, so a flip within 30 s of a disk failure can leave partitions closed for the rest of that time.
