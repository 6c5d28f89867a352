# A truncation that reaches into sockets

## The problem

In one chaos drill a reader of the old writer failed during the rejoin with "Record size 0 is less than the minimum record overhead", 60 ms after
its partition was truncated. An application must seek to get past that error, and many would seek one record ahead.

A truncation already rolled the segment, so that an answer still being sent could not pick up new bytes. That was thought to be enough. But without
TLS Kafka uses `sendfile`, which queues references to the file's cached pages, and Linux fills the rest of the last page with zeros when it shortens a file.
So an answer that Kafka has finished sending changes until the reader takes it. Stock Kafka does this only after an unclean election; Twinlog at every rejoin.
`GroupRacesIT` leaves an answer in its socket across a rejoin.

## Options

| Option | Verdict |
|---|---|
| Truncate to a page boundary and write the rest again | A crash in between loses records that must stay, and the kernel's pages may be megabytes |
| Copy the segment's kept part to a new file | Up to a gigabyte for each partition |
| Refuse reads from the moment the cluster is deposed | Operators read the suffix there before they rejoin |
| Copy every answer | The writer pays for something that happens at a rejoin |
| Copy answers while the cluster is deposed, rejoining or without a lease | Chosen (`SuffixAnswers`) |

What is left: an answer that was sent while the writer still held its lease, and is still unread at the rejoin. Consumers that belong to a group drain their sockets in
the background, so that takes an `assign()` consumer that is stuck for the whole failover.

## Followers

The standby's leaders truncate too, at a cut and for the writer's unclean election. One drill in 69 failed because a paused follower woke to such an answer and logged a corrupt record.
Kafka checks all of an answer before it appends any, so the follower takes no zeros. But a batch's offset has no checksum. If the page ends within those eight bytes, the batch looks
sound and out of order, and Kafka stops following the partition until its next leader epoch. At most it appends that batch of the suffix under a lower offset, and drops it at the next fetch.

| Option | Verdict |
|---|---|
| Copy the answers to a standby's followers | Every mirrored byte would cross the heap twice more, all the time |
| Copy only what a cut may drop | That is every fresh answer of a partition with transactions, and it misses unclean elections |
| Have the follower drop a refused answer once, with a warning, and ask again | Chosen (`TornAnswers`). It costs nothing until an append fails. A second bad answer for the same offset is Kafka's error as before |

The zeros still occur. `FollowersTest` writes them by hand, since a paused follower and a cut tore an answer in only one of three tries on real brokers.
That try had the fix, and its follower logged the warning and no error.
