# The tables of a silent region on 2 x 12

As `twinlog drill` printed them, for [this entry](a-silent-dozen.md). Stock Kafka's come first.

## Stock Kafka: Steady running

From 2027-01-10T14:49:45Z, for 50.0 s, with east writing. It carried 279 of 280 MB/s.
A write's limit is stock Kafka's time and one round trip, of 60 ms.

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 27441 | 31.6 | 102 | 211 | 573 |
| A light producer's write | 2753654 | 426 | 877 | 1,491 | 3,604 |
| A probe | 44137 | 74.2 | 161 | 279 | 444 |
| A write in a transaction | 18839 | 160 | 385 | 737 | 2,621 |
| A commit, protocol 1 | 2417 | 115 | 283 | 578 | 1,262 |
| A commit, protocol 2 | 2429 | 102 | 313 | 1,004 | 1,597 |
| A stock group's commit of offsets | 59301 | 33.8 | 95.7 | 190 | 319 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (12) | 2.53 | 32 | 13 | 0 | 5 | 45 | 73 / 110 / 69 | 0.01 | 46%, east/14 |
| east-controllers (1) | 0.07 | 3 | 3 | 0 | 3 | 91 | 0 / 0 / 0 | 0.07 | 3%, east-controllers/2 |
| load (11) | 1.76 | 22 | 12 | 0 | 11 | 55 | 66 / 27 / 0 | 0.01 | 57%, load/36 |
| west (12) | 0.00 | 0 | 0 | 0 | 0 | 99 | 0 / 0 / 0 | 0.00 | 2%, west/24 |
| west-controllers (1) | 0.00 | 0 | 1 | 0 | 2 | 96 | 0 / 0 / 0 | 0.00 | 2%, west-controllers/3 |
| witness (1) | 0.00 | 0 | 1 | 0 | 1 | 98 | 0 / 0 / 0 | 0.00 | 1%, witness/1 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `data-plane-kafk` 1.79, `ReplicaFetcherT` 0.50, `C2 CompilerThre` 0.09, `kafka-scheduler` 0.04, `watch` 0.03 |
| east-controllers | `C2 CompilerThre` 0.04, `data-plane-kafk` 0.01, `kafka--raft-io` 0.01, `quorum-controll` 0.00, `C1 CompilerThre` 0.00 |
| load | `watcher-east` 0.33, `watcher-west` 0.33, `group` 0.32, `light-producer-` 0.25, `light-group` 0.15 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 368 | 0.54 | 0.98 | 41.0 | 0.42 | 0.04 |
| east: FetchFollower | 758 | 0.36 | 0.83 | 2.38 | 0.25 | 0.09 |
| east: FetchConsumer | 2502 | 0.47 | 0.04 | 23.7 | 0.33 | 0.06 |
| east: AddPartitionsToTxn | 94 | 0.53 | 0.11 | 8.09 | 0.34 | 0.04 |
| east: EndTxn | 9 | 0.59 | 0.40 | 29.2 | 0.48 | 0.03 |
| east: WriteTxnMarkers | 30 | 0.68 | 0.28 | 30.8 | 0.52 | 0.08 |
| east: OffsetCommit | 15 | 1.17 | 0.13 | 35.8 | 0.63 | 0.07 |

## The link: Steady running

From 2027-01-10T14:52:55Z, for 45.9 s, with east writing. It carried 278 of 280 MB/s.
A write's limit is stock Kafka's time and one round trip, of 60 ms.

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 25713 | 143 | 477 | 1,270 | 3,408 |
| A light producer's write | 2545189 | 635 | 1,876 | 3,555 | 6,947 |
| A probe | 120432 | 260 | 745 | 1,614 | 2,572 |
| A write in a transaction | 12340 | 594 | 1,384 | 2,933 | 5,669 |
| A commit, protocol 1 | 1510 | 528 | 1,393 | 3,244 | 5,210 |
| A commit, protocol 2 | 1691 | 436 | 1,221 | 2,441 | 3,572 |
| A stock group's commit of offsets | 61157 | 116 | 283 | 549 | 852 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (12) | 2.71 | 34 | 13 | 0 | 3 | 39 | 71 / 136 / 68 | 0.02 | 58%, east/14 |
| east-controllers (1) | 0.06 | 3 | 3 | 0 | 0 | 94 | 0 / 0 / 0 | 0.19 | 0%, east-controllers/2 |
| load (11) | 1.49 | 19 | 12 | 0 | 4 | 60 | 96 / 27 / 0 | 0.00 | 42%, load/34 |
| west (12) | 1.99 | 25 | 12 | 1 | 11 | 45 | 72 / 72 / 69 | 0.02 | 33%, west/19 |
| west-controllers (1) | 0.09 | 5 | 3 | 0 | 0 | 92 | 0 / 0 / 0 | 0.10 | 0%, west-controllers/3 |
| witness (1) | 0.10 | 3 | 3 | 0 | 2 | 92 | 0 / 0 / 0 | 0.00 | 2%, witness/1 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `data-plane-kafk` 1.46, `ReplicaFetcherT` 0.44, `twinlog-worker-` 0.26, `C2 CompilerThre` 0.13, `twinlog-stream-` 0.07 |
| east-controllers | `data-plane-kafk` 0.02, `C2 CompilerThre` 0.01, `kafka--raft-io` 0.01, `twinlog-worker-` 0.00, `quorum-controll` 0.00 |
| load | `group` 0.29, `watcher-west` 0.27, `watcher-east` 0.25, `light-producer-` 0.25, `light-group` 0.25 |
| west | `data-plane-kafk` 0.82, `ReplicaFetcherT` 0.50, `twinlog-feed` 0.22, `twinlog-worker-` 0.13, `C2 CompilerThre` 0.10 |
| west-controllers | `C2 CompilerThre` 0.03, `data-plane-kafk` 0.03, `kafka--raft-io` 0.01, `twinlog-worker-` 0.01, `quorum-controll` 0.01 |
| witness | `server-dispatch` 0.10, `C1 CompilerThre` 0.00, `VM Periodic Tas` 0.00, `pool--thread` 0.00, `server-listener` 0.00 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 285 | 0.97 | 1.68 | 251 | 0.34 | 0.08 |
| east: FetchFollower | 652 | 0.51 | 0.55 | 13.7 | 0.33 | 0.14 |
| east: FetchConsumer | 1438 | 0.55 | 0.06 | 51.3 | 0.37 | 0.11 |
| east: AddPartitionsToTxn | 208 | 0.62 | 0.10 | 5.56 | 0.35 | 0.06 |
| east: EndTxn | 6 | 0.92 | 0.85 | 132 | 0.66 | 0.11 |
| east: WriteTxnMarkers | 20 | 1.01 | 0.78 | 191 | 0.62 | 0.07 |
| east: OffsetCommit | 62 | 1.35 | 0.14 | 147 | 0.82 | 0.16 |
| west: Produce | 10 | 0.44 | 1.03 | 0.00 | 0.31 | 0.03 |
| west: FetchFollower | 769 | 0.27 | 0.30 | 12.6 | 0.22 | 0.09 |
| west: FetchConsumer | 718 | 0.28 | 0.06 | 24.0 | 0.23 | 0.04 |

## The link: The switchover to west

From 2027-01-10T14:53:40.909Z, for 35.6 s, with west writing. It carried 282 of 280 MB/s.
**It took 5.87 s, against a limit of 1.45 s:** 3 x 60 ms between the sites, and a steady write's p99. Machines are shown until 90% of each kind of client were across, at 4.47 s.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| east begins `fence` |  |  | 0.23 | east/4 |
| east begins `final_point` |  |  | 0.39 | east/4 |
| east begins `catch_up` |  |  | 1.06 | east/4 |
| west begins `settle` |  |  | 1.27 | west/16 |
| west begins `cut` |  |  | 1.30 | west/16 |
| east begins `raise_epochs` |  |  | 8.27 | east/4 |
| east begins `retire_transactions` |  |  | 8.28 | east/4 |
| east begins `topics` |  |  | 9.42 | east/4 |
| east begins `partitions` |  |  | 9.59 | east/4 |
| east begins `groups` |  |  | 9.67 | east/4 |
| east begins `usable_point` |  |  | 9.71 | east/4 |
| A broker of east, from its own turn: `aligned` | 0.49 | 0.52 | 0.64 | east/14: its host took 22%, its disk 0%, and it used 4.20 cores; its group's median 1%, 0% and 4.20 |
| A broker of east, from its own turn: `shadows_aligned` | 0.59 | 0.76 | 0.82 | east/10: its host took 0%, its disk 0%, and it used 4.49 cores; its group's median 1%, 0% and 4.20 |
| A broker of east, from its own turn: `shadows_renewed` | 1.62 | 2.18 | 2.36 | east/14: its host took 22%, its disk 0%, and it used 4.20 cores; its group's median 1%, 0% and 4.20 |
| A broker of east, from its own turn: `raised` | 7.00 | 7.01 | 7.02 | east/14: its host took 22%, its disk 0%, and it used 4.20 cores; its group's median 1%, 0% and 4.20 |
| A partition acknowledges a write | 2.56 | 3.21 | 3.56 | drill-plain-56-22 from probe-12 |
| A group reads | 2.45 | 3.44 | 3.88 | light-group-591 |
| A transactional producer is across | 3.48 | 4.47 | 5.87 | transactor-70 (transaction protocol 2) |

| The link changed, s | On | Phase | Protection | Why |
|---|---|---|---|---|
| 0.21 | east/4 | FENCED | HOLDING | switchover by User:ANONYMOUS |
| 0.31 | west/16 | FOLLOWING | LEVEL | news of the writer |
| 1.25 | east/4 | REJOINING | LEVEL | the standby holds the final point |
| 1.31 | west/16 | PROMOTING | HOLDING | switchover by User:ANONYMOUS |
| 1.54 | west/16 | WRITING | HOLDING | the cuts are made and the old writer is fenced |
| 9.73 | east/4 | FOLLOWING | LEVEL | reconciled, with a usable point |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 19945 | 157 | 485 | 2,089 | 3,490 |
| A light producer's write | 1974793 | 469 | 1,622 | 3,670 | 7,733 |
| A probe | 213888 | 205 | 672 | 2,425 | 4,588 |
| A write in a transaction | 9803 | 510 | 1,044 | 2,605 | 4,456 |
| A commit, protocol 1 | 1207 | 473 | 1,180 | 3,228 | 4,489 |
| A commit, protocol 2 | 1326 | 383 | 987 | 2,736 | 4,260 |
| A stock group's commit of offsets | 62817 | 125 | 216 | 770 | 2,343 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (12) | 4.04 | 50 | 8 | 0 | 0 | 40 | 64 / 68 / 57 | 0.01 | 31%, east/14 |
| east-controllers (1) | 0.23 | 11 | 4 | 0 | 0 | 84 | 0 / 0 / 0 | 0.06 | 0%, east-controllers/2 |
| load (11) | 3.14 | 39 | 8 | 0 | 2 | 40 | 84 / 27 / 0 | 0.02 | 40%, load/36 |
| west (12) | 3.96 | 49 | 9 | 0 | 4 | 34 | 66 / 118 / 16 | 0.06 | 23%, west/26 |
| west-controllers (1) | 0.11 | 5 | 4 | 0 | 0 | 91 | 0 / 0 / 0 | 0.21 | 0%, west-controllers/3 |
| witness (1) | 0.10 | 3 | 4 | 0 | 3 | 91 | 0 / 0 / 0 | 0.00 | 3%, witness/1 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `C2 CompilerThre` 1.91, `data-plane-kafk` 0.60, `ReplicaFetcherT` 0.31, `C1 CompilerThre` 0.19, `twinlog-worker-` 0.17 |
| east-controllers | `C2 CompilerThre` 0.11, `data-plane-kafk` 0.04, `kafka--raft-io` 0.02, `quorum-controll` 0.02, `C1 CompilerThre` 0.01 |
| load | `kafka-producer-` 1.34, `C2 CompilerThre` 0.63, `light-group` 0.25, `group` 0.24, `light-producer-` 0.24 |
| west | `C2 CompilerThre` 1.50, `data-plane-kafk` 1.16, `ReplicaFetcherT` 0.33, `twinlog-worker-` 0.32, `C1 CompilerThre` 0.22 |
| west-controllers | `data-plane-kafk` 0.04, `C2 CompilerThre` 0.02, `kafka--raft-io` 0.01, `twinlog-worker-` 0.01, `quorum-controll` 0.01 |
| witness | `server-dispatch` 0.10, `C1 CompilerThre` 0.00, `server-listener` 0.00, `G1 Service` 0.00, `VM Periodic Tas` 0.00 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 126 | 75.7 | 0.83 | 78.9 | 0.47 | 0.13 |
| east: FetchFollower | 397 | 0.62 | 0.79 | 32.1 | 0.50 | 0.10 |
| east: FetchConsumer | 581 | 5.41 | 0.66 | 63.8 | 0.54 | 0.11 |
| east: AddPartitionsToTxn | 27 | 0.55 | 0.13 | 5.40 | 0.36 | 0.08 |
| east: EndTxn | 5 | 0.48 | 0.32 | 20.8 | 0.36 | 0.13 |
| east: WriteTxnMarkers | 3 | 1.27 | 0.71 | 177 | 0.89 | 0.03 |
| east: OffsetCommit | 25 | 0.89 | 0.13 | 41.3 | 0.67 | 0.19 |
| east: Metadata | 7 | 62.0 | 0.91 | 0.00 | 0.46 | 0.02 |
| west: Produce | 117 | 22.9 | 7.94 | 435 | 1.94 | 1.02 |
| west: FetchFollower | 335 | 2.66 | 1.34 | 29.6 | 0.98 | 0.38 |
| west: FetchConsumer | 646 | 2.81 | 0.27 | 62.7 | 1.27 | 0.42 |
| west: AddPartitionsToTxn | 69 | 3.36 | 1.68 | 15.1 | 1.46 | 0.20 |
| west: EndTxn | 3 | 9.65 | 8.71 | 257 | 1.95 | 0.99 |
| west: WriteTxnMarkers | 7 | 3.55 | 4.11 | 277 | 1.91 | 0.16 |
| west: OffsetCommit | 30 | 3.81 | 0.84 | 258 | 3.13 | 1.76 |
| west: Metadata | 2 | 60.0 | 4.54 | 0.00 | 1.34 | 0.27 |

## The link: The switchover to east

From 2027-01-10T14:54:16.529Z, for 63.2 s, with east writing. It carried 278 of 280 MB/s.
**It took 3.58 s, against a limit of 1.45 s:** 3 x 60 ms between the sites, and a steady write's p99. Machines are shown until 90% of each kind of client were across, at 3.12 s.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| west begins `fence` |  |  | 0.18 | west/16 |
| west begins `final_point` |  |  | 0.25 | west/16 |
| west begins `catch_up` |  |  | 0.62 | west/16 |
| east begins `settle` |  |  | 0.76 | east/4 |
| east begins `cut` |  |  | 0.77 | east/4 |
| west begins `raise_epochs` |  |  | 7.71 | west/16 |
| west begins `retire_transactions` |  |  | 7.72 | west/16 |
| west begins `topics` |  |  | 8.80 | west/16 |
| west begins `partitions` |  |  | 8.94 | west/16 |
| A broker of west, from its own turn: `aligned` | 0.27 | 0.31 | 0.31 | west/22: its host took 12%, its disk 0%, and it used 4.02 cores; its group's median 4%, 0% and 3.72 |
| A broker of west, from its own turn: `shadows_aligned` | 0.44 | 0.52 | 0.54 | west/24: its host took 29%, its disk 0%, and it used 3.54 cores; its group's median 4%, 0% and 3.72 |
| A broker of west, from its own turn: `shadows_renewed` | 0.92 | 1.78 | 1.82 | west/24: its host took 29%, its disk 0%, and it used 3.54 cores; its group's median 4%, 0% and 3.72 |
| A broker of west, from its own turn: `raised` | 6.89 | 6.92 | 6.95 | west/27: its host took 0%, its disk 0%, and it used 3.77 cores; its group's median 4%, 0% and 3.72 |
| west begins `groups` |  |  | 8.98 | west/16 |
| west begins `usable_point` |  |  | 9.00 | west/16 |
| A partition acknowledges a write | 1.69 | 2.04 | 2.64 | drill-plain-112-23 from probe-13 |
| A group reads | 1.58 | 2.48 | 2.72 | light-group-624 |
| A transactional producer is across | 2.39 | 3.12 | 3.58 | transactor-99 (transaction protocol 1) |

| The link changed, s | On | Phase | Protection | Why |
|---|---|---|---|---|
| 0.19 | east/4 | FOLLOWING | LEVEL | news of the writer |
| 0.20 | west/16 | FENCED | HOLDING | switchover by User:ANONYMOUS |
| 0.75 | west/16 | REJOINING | LEVEL | the standby holds the final point |
| 0.79 | east/4 | PROMOTING | HOLDING | switchover by User:ANONYMOUS |
| 0.90 | east/4 | WRITING | HOLDING | the cuts are made and the old writer is fenced |
| 9.01 | west/16 | FOLLOWING | LEVEL | reconciled, with a usable point |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 35383 | 115 | 330 | 12,780 | 21,758 |
| A light producer's write | 3503361 | 373 | 1,335 | 5,800 | 9,830 |
| A probe | 379056 | 162 | 442 | 9,568 | 30,933 |
| A write in a transaction | 18254 | 395 | 1,004 | 2,753 | 11,403 |
| A commit, protocol 1 | 2279 | 360 | 1,040 | 2,834 | 11,469 |
| A commit, protocol 2 | 2492 | 283 | 930 | 2,441 | 11,469 |
| A stock group's commit of offsets | 115574 | 95.7 | 199 | 614 | 1,204 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (12) | 3.15 | 39 | 11 | 0 | 1 | 45 | 67 / 124 / 15 | 0.04 | 7%, east/14 |
| east-controllers (1) | 0.09 | 5 | 3 | 0 | 0 | 93 | 0 / 1 / 0 | 0.10 | 0%, east-controllers/2 |
| load (11) | 2.25 | 28 | 9 | 0 | 3 | 58 | 87 / 27 / 0 | 0.02 | 40%, load/36 |
| west (12) | 3.79 | 48 | 7 | 0 | 3 | 34 | 66 / 70 / 49 | 0.01 | 43%, west/24 |
| west-controllers (1) | 0.39 | 19 | 8 | 0 | 0 | 73 | 0 / 0 / 0 | 0.16 | 0%, west-controllers/3 |
| witness (1) | 0.09 | 2 | 2 | 0 | 0 | 95 | 0 / 0 / 0 | 0.00 | 0%, witness/1 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `data-plane-kafk` 1.10, `C2 CompilerThre` 0.72, `ReplicaFetcherT` 0.36, `twinlog-worker-` 0.26, `C1 CompilerThre` 0.08 |
| east-controllers | `data-plane-kafk` 0.03, `C2 CompilerThre` 0.02, `quorum-controll` 0.01, `kafka--raft-io` 0.01, `C1 CompilerThre` 0.01 |
| load | `kafka-producer-` 0.91, `group` 0.26, `light-group` 0.23, `light-producer-` 0.21, `C2 CompilerThre` 0.21 |
| west | `C2 CompilerThre` 1.68, `data-plane-kafk` 0.72, `ReplicaFetcherT` 0.35, `twinlog-worker-` 0.17, `twinlog-feed` 0.15 |
| west-controllers | `C2 CompilerThre` 0.16, `data-plane-kafk` 0.08, `kafka--raft-io` 0.05, `quorum-controll` 0.05, `C1 CompilerThre` 0.02 |
| witness | `server-dispatch` 0.08, `server-listener` 0.00 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 151 | 13.5 | 2.57 | 381 | 0.46 | 0.09 |
| east: FetchFollower | 570 | 0.51 | 0.56 | 20.2 | 0.36 | 0.17 |
| east: FetchConsumer | 907 | 0.57 | 0.07 | 48.0 | 0.39 | 0.19 |
| east: AddPartitionsToTxn | 126 | 0.69 | 0.17 | 9.40 | 0.38 | 0.06 |
| east: EndTxn | 4 | 0.81 | 1.28 | 228 | 0.52 | 0.09 |
| east: WriteTxnMarkers | 9 | 0.93 | 0.98 | 223 | 0.58 | 0.08 |
| east: OffsetCommit | 34 | 0.80 | 0.14 | 200 | 0.51 | 0.05 |
| east: Metadata | 5 | 32.8 | 2.20 | 0.00 | 0.79 | 0.05 |
| west: Produce | 114 | 48.5 | 1.46 | 99.3 | 0.67 | 0.08 |
| west: FetchFollower | 401 | 0.82 | 1.07 | 28.1 | 0.59 | 0.16 |
| west: FetchConsumer | 724 | 4.24 | 0.89 | 50.1 | 0.67 | 0.11 |
| west: AddPartitionsToTxn | 29 | 1.05 | 0.26 | 7.12 | 0.58 | 0.08 |
| west: EndTxn | 5 | 0.53 | 0.49 | 25.0 | 0.47 | 0.18 |
| west: WriteTxnMarkers | 4 | 2.01 | 1.47 | 149 | 1.03 | 0.11 |
| west: OffsetCommit | 27 | 1.27 | 0.12 | 55.3 | 0.94 | 0.07 |
| west: Metadata | 5 | 45.4 | 1.11 | 0.00 | 0.67 | 0.02 |

## The link: The outage to west

From 2027-01-10T14:55:19.720Z, for 204 s, with west writing. It carried 280 of 280 MB/s.
**It took 60.0 s, against a limit of 1.33 s:** 1 x 60 ms between the sites, and a steady write's p99. Machines are shown until 90% of each kind of client were across, at 10.8 s.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| A broker of west has synced its logs | 0.80 | 0.89 | 1.06 | west/19: its host took 3%, its disk 17%, and it used 1.37 cores; its group's median 0%, 11% and 0.82 |
| A broker of east has synced its logs | 1.33 | 1.91 | 2.48 | east/14: its host took 44%, its disk 18%, and it used 1.64 cores; its group's median 0%, 24% and 0.89 |
| west begins `seal` |  |  | 3.79 | west/16 |
| west begins `lease_wait` |  |  | 3.79 | west/16 |
| west begins `settle` |  |  | 3.79 | west/16 |
| west begins `cut` |  |  | 3.79 | west/16 |
| west begins `sync` |  |  | 3.92 | west/16 |
| east begins `raise_epochs` |  |  | 74.1 | east/4 |
| east begins `retire_transactions` |  |  | 74.3 | east/4 |
| east begins `topics` |  |  | 75.7 | east/4 |
| east begins `partitions` |  |  | 75.9 | east/4 |
| east begins `groups` |  |  | 90.8 | east/4 |
| east begins `usable_point` |  |  | 91.1 | east/4 |
| A broker of east, from its own turn: `raised` | 0.22 | 0.30 | 0.52 | east/10: its host took 1%, its disk 1%, and it used 3.51 cores; its group's median 1%, 1% and 2.41 |
| A broker of east, from its own turn: `shadows_renewed` | 0.00 | 0.00 | 0.00 | east/10: its host took 1%, its disk 1%, and it used 3.51 cores; its group's median 1%, 1% and 2.41 |
| A broker of east, from its own turn: `shadows_aligned` | 1.57 | 1.92 | 2.32 | east/8: its host took 21%, its disk 2%, and it used 1.70 cores; its group's median 1%, 1% and 2.41 |
| A broker of east, from its own turn: `aligned` | 5.08 | 6.34 | 6.48 | east/8: its host took 21%, its disk 2%, and it used 1.70 cores; its group's median 1%, 1% and 2.41 |
| A partition acknowledges a write | 5.41 | 10.3 | 31.0 | drill-plain-67-20 from probe-12 |
| A group reads | 5.46 | 9.80 | 30.3 | light-group-689 |
| A transactional producer is across | 10.1 | 10.8 | 60.0 | pipeline-0 (transaction protocol 2) |

| The link changed, s | On | Phase | Protection | Why |
|---|---|---|---|---|
| 0.55 | east/15 | WRITING | DEGRADED | drill-plain-57-4 waited 1020 ms for the standby's broker at ADDRESS, which made no progress for 1000 ms (last heard 1020 ms ago), and most of the standby is silent |
| 0.69 | east/4 | WRITING | DEGRADED | no broker vouches for the order of its records any more |
| 3.67 | west/16 | FOLLOWING | LEVEL | a failover is being decided, so the writer gets no lease for now |
| 3.80 | west/16 | PROMOTING | DEGRADED | failover by automatic failover |
| 3.99 | west/16 | WRITING | DEGRADED | the cuts are made and the old writer is fenced |
| 63.1 | east/4 | DEPOSED | DEGRADED | the other cluster has sealed generation 3 |
| 74.1 | east/4 | REJOINING | DEGRADED | rejoin by User:ANONYMOUS |
| 74.2 | west/16 | WRITING | DEGRADED | others can grant the leases |
| 74.3 | west/16 | WRITING | DEGRADED | a failover would outlast its own last lease |
| 74.4 | east/4 | REJOINING | DEGRADED | news of the writer |
| 193 | east/4 | FOLLOWING | DEGRADED | reconciled, with a usable point |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 114442 | 109 | 1,696 | 13,631 | 21,103 |
| A light producer's write | 11314158 | 881 | 4,047 | 10,617 | 29,622 |
| A probe | 1226208 | 322 | 2,195 | 13,500 | 32,637 |
| A write in a transaction | 38669 | 631 | 3,178 | 6,586 | 12,255 |
| A commit, protocol 1 | 4766 | 672 | 3,621 | 7,078 | 12,059 |
| A commit, protocol 2 | 5243 | 528 | 3,047 | 6,652 | 12,190 |
| A stock group's commit of offsets | 301005 | 91.6 | 424 | 905 | 2,097 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (12) | 0.89 | 11 | 2 | 24 | 0 | 60 | 0 / 0 / 758 | 14.8 | 44%, east/14 |
| east-controllers (1) | 0.11 | 6 | 6 | 0 | 5 | 84 | 0 / 0 / 0 | 0.04 | 5%, east-controllers/2 |
| load (11) | 2.27 | 28 | 8 | 0 | 1 | 64 | 78 / 29 / 0 | 0.48 | 11%, load/36 |
| west (12) | 2.77 | 35 | 10 | 1 | 1 | 51 | 77 / 123 / 40 | 0.10 | 12%, west/18 |
| west-controllers (1) | 0.11 | 6 | 4 | 0 | 0 | 90 | 0 / 0 / 0 | 0.18 | 0%, west-controllers/3 |
| witness (1) | 0.03 | 1 | 2 | 0 | 1 | 97 | 0 / 0 / 0 | 0.27 | 1%, witness/1 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `twinlog-worker-` 0.32, `C2 CompilerThre` 0.20, `twinlog-receipt` 0.06, `data-plane-kafk` 0.06, `C1 CompilerThre` 0.04 |
| east-controllers | `data-plane-kafk` 0.05, `C2 CompilerThre` 0.04, `kafka--raft-io` 0.03, `twinlog-worker-` 0.02, `quorum-controll` 0.01 |
| load | `group` 0.40, `C2 CompilerThre` 0.37, `consumer_backgr` 0.30, `light-producer-` 0.27, `watcher-west` 0.23 |
| west | `data-plane-kafk` 1.18, `C2 CompilerThre` 0.61, `ReplicaFetcherT` 0.39, `twinlog-worker-` 0.14, `C1 CompilerThre` 0.06 |
| west-controllers | `data-plane-kafk` 0.05, `kafka--raft-io` 0.02, `quorum-controll` 0.01, `C2 CompilerThre` 0.01, `twinlog-worker-` 0.01 |
| witness | `server-dispatch` 0.03, `VM Periodic Tas` 0.00, `pool--thread` 0.00, `server-listener` 0.00, `G1 Service` 0.00 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 67 | 0.56 | 1.23 | 175 | 0.27 | 0.06 |
| east: FetchFollower | 169 | 0.34 | 0.48 | 82.8 | 0.26 | 0.10 |
| east: FetchConsumer | 329 | 0.47 | 0.05 | 48.1 | 0.27 | 0.09 |
| east: AddPartitionsToTxn | 55 | 0.30 | 0.05 | 2.97 | 0.20 | 0.03 |
| east: EndTxn | 1 | 0.21 | 0.54 | 91.4 | 0.20 | 0.04 |
| east: WriteTxnMarkers | 3 | 0.32 | 0.54 | 117 | 0.37 | 0.03 |
| east: OffsetCommit | 7 | 0.44 | 0.09 | 90.0 | 0.21 | 0.01 |
| west: Produce | 379 | 1.74 | 1.45 | 61.1 | 0.54 | 0.13 |
| west: FetchFollower | 421 | 1.14 | 1.49 | 25.7 | 0.63 | 0.26 |
| west: FetchConsumer | 998 | 1.43 | 0.14 | 32.8 | 0.85 | 0.22 |
| west: AddPartitionsToTxn | 25 | 2.06 | 0.62 | 8.53 | 0.86 | 0.14 |
| west: EndTxn | 3 | 2.33 | 9.99 | 20.7 | 1.08 | 0.14 |
| west: WriteTxnMarkers | 8 | 1.90 | 0.80 | 38.9 | 0.91 | 0.11 |
| west: OffsetCommit | 32 | 1.99 | 0.24 | 29.7 | 1.00 | 0.35 |
| west: Metadata | 3 | 1.71 | 2.58 | 2.71 | 0.83 | 0.12 |
