# The tables of the traced run on 2 x 12

As `twinlog drill` printed them, for [this entry](tails-on-a-dozen.md). Stock Kafka's come first.

## Stock Kafka at 500 MB/s: Steady running

From 2027-01-10T13:58:50Z, for 105 s, with east writing. It carried 377 of 500 MB/s.
A write's limit is stock Kafka's time and one round trip, of 60 ms.

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 105029 | 334 | 3,408 | 8,159 | 13,763 |
| A light producer's write | 6803385 | 15,335 | 50,594 | 84,410 | 113,246 |
| A probe | 450000 | 3,408 | 7,242 | 9,503 | 11,207 |
| A write in a transaction | 14668 | 1,548 | 4,293 | 7,504 | 12,190 |
| A commit, protocol 1 | 2071 | 1,425 | 4,112 | 7,242 | 10,224 |
| A commit, protocol 2 | 1754 | 1,835 | 5,308 | 9,175 | 18,088 |
| A stock group's commit of offsets | 115542 | 177 | 2,261 | 8,159 | 12,845 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (12) | 1.56 | 20 | 13 | 1 | 11 | 51 | 96 / 185 / 93 | 0.04 | 58%, east/7 |
| east-controllers (1) | 0.06 | 3 | 2 | 0 | 2 | 92 | 0 / 0 / 0 | 0.27 | 2%, east-controllers/2 |
| load (11) | 1.37 | 17 | 11 | 0 | 12 | 58 | 130 / 35 / 0 | 0.03 | 47%, load/29 |
| west (12) | 0.00 | 0 | 0 | 0 | 0 | 99 | 0 / 0 / 0 | 0.00 | 2%, west/17 |
| west-controllers (1) | 0.00 | 0 | 1 | 0 | 1 | 98 | 0 / 0 / 0 | 0.00 | 1%, west-controllers/3 |
| witness (1) | 0.00 | 0 | 1 | 0 | 2 | 97 | 0 / 0 / 0 | 0.00 | 2%, witness/1 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `data-plane-kafk` 1.03, `ReplicaFetcherT` 0.35, `C2 CompilerThre` 0.07, `kafka-scheduler` 0.06, `watch` 0.04 |
| east-controllers | `C2 CompilerThre` 0.03, `data-plane-kafk` 0.01, `kafka--raft-io` 0.01, `quorum-controll` 0.00, `C1 CompilerThre` 0.00 |
| load | `light-producer-` 0.27, `group` 0.26, `light-group` 0.23, `watcher-east` 0.20, `watcher-west` 0.20 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 170 | 1.07 | 1.68 | 275 | 0.95 | 0.22 |
| east: FetchFollower | 233 | 0.37 | 1.38 | 8.74 | 0.31 | 0.18 |
| east: FetchConsumer | 824 | 0.68 | 0.07 | 70.1 | 0.59 | 0.23 |
| east: AddPartitionsToTxn | 141 | 0.46 | 0.05 | 12.0 | 0.31 | 0.05 |
| east: EndTxn | 3 | 0.79 | 0.65 | 200 | 0.77 | 0.14 |
| east: WriteTxnMarkers | 11 | 1.20 | 0.51 | 284 | 1.02 | 0.13 |
| east: OffsetCommit | 41 | 0.71 | 0.07 | 196 | 0.67 | 0.17 |

## Stock Kafka at 280: Steady running

From 2027-01-10T14:10:05Z, for 75.0 s, with east writing. It carried 278 of 280 MB/s.
A write's limit is stock Kafka's time and one round trip, of 60 ms.

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 42004 | 43.0 | 142 | 301 | 762 |
| A light producer's write | 4152817 | 627 | 1,270 | 1,917 | 3,932 |
| A probe | 270000 | 108 | 218 | 365 | 594 |
| A write in a transaction | 27555 | 213 | 514 | 1,032 | 2,638 |
| A commit, protocol 1 | 3622 | 146 | 387 | 758 | 1,122 |
| A commit, protocol 2 | 3662 | 134 | 399 | 1,147 | 2,507 |
| A stock group's commit of offsets | 116720 | 38.4 | 158 | 311 | 494 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (12) | 2.43 | 31 | 12 | 0 | 12 | 37 | 73 / 136 / 69 | 0.02 | 48%, east/7 |
| east-controllers (1) | 0.05 | 2 | 2 | 0 | 0 | 95 | 0 / 0 / 0 | 0.12 | 0%, east-controllers/2 |
| load (11) | 1.57 | 20 | 11 | 0 | 14 | 52 | 95 / 27 / 0 | 0.02 | 40%, load/30 |
| west (12) | 0.00 | 0 | 0 | 0 | 0 | 99 | 0 / 0 / 0 | 0.00 | 1%, west/24 |
| west-controllers (1) | 0.00 | 0 | 2 | 0 | 2 | 96 | 0 / 0 / 0 | 0.00 | 2%, west-controllers/3 |
| witness (1) | 0.00 | 0 | 1 | 0 | 1 | 99 | 0 / 0 / 0 | 0.00 | 1%, witness/1 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `data-plane-kafk` 1.83, `ReplicaFetcherT` 0.43, `C2 CompilerThre` 0.10, `kafka-scheduler` 0.04, `group-coordinat` 0.03 |
| east-controllers | `C2 CompilerThre` 0.02, `data-plane-kafk` 0.01, `kafka--raft-io` 0.01, `quorum-controll` 0.00, `C1 CompilerThre` 0.00 |
| load | `group` 0.29, `watcher-east` 0.28, `watcher-west` 0.28, `light-group` 0.25, `light-producer-` 0.24 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 332 | 0.69 | 0.95 | 52.0 | 0.57 | 0.10 |
| east: FetchFollower | 638 | 0.46 | 1.10 | 1.88 | 0.32 | 0.13 |
| east: FetchConsumer | 2254 | 0.64 | 0.06 | 24.2 | 0.48 | 0.11 |
| east: AddPartitionsToTxn | 98 | 0.61 | 0.10 | 8.56 | 0.39 | 0.05 |
| east: EndTxn | 9 | 0.65 | 0.33 | 34.5 | 0.56 | 0.08 |
| east: WriteTxnMarkers | 29 | 0.85 | 0.25 | 41.4 | 0.65 | 0.11 |
| east: OffsetCommit | 61 | 0.81 | 0.07 | 41.8 | 0.52 | 0.09 |

## The link: Steady running

From 2027-01-10T14:02:55Z, for 69.0 s, with east writing. It carried 283 of 280 MB/s.
A write's limit is stock Kafka's time and one round trip, of 60 ms.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| A broker of west has synced its logs |  |  | 37.5 | west/17 |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 38641 | 211 | 700 | 2,097 | 5,964 |
| A light producer's write | 3825310 | 918 | 3,031 | 6,193 | 15,270 |
| A probe | 233736 | 276 | 770 | 2,081 | 3,342 |
| A write in a transaction | 14405 | 778 | 2,343 | 4,948 | 9,896 |
| A commit, protocol 1 | 1741 | 791 | 2,703 | 5,243 | 8,159 |
| A commit, protocol 2 | 2007 | 647 | 2,179 | 4,850 | 8,651 |
| A stock group's commit of offsets | 90881 | 181 | 561 | 2,474 | 4,686 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (12) | 2.51 | 32 | 11 | 0 | 17 | 35 | 72 / 137 / 69 | 0.04 | 41%, east/7 |
| east-controllers (1) | 0.11 | 5 | 5 | 0 | 5 | 84 | 0 / 0 / 0 | 0.19 | 5%, east-controllers/2 |
| load (11) | 1.42 | 18 | 11 | 0 | 17 | 54 | 97 / 27 / 0 | 0.01 | 51%, load/32 |
| west (12) | 2.09 | 26 | 11 | 1 | 19 | 36 | 72 / 77 / 70 | 0.02 | 55%, west/26 |
| west-controllers (1) | 0.16 | 8 | 4 | 0 | 1 | 87 | 0 / 1 / 0 | 0.14 | 1%, west-controllers/3 |
| witness (1) | 0.08 | 2 | 2 | 0 | 2 | 94 | 0 / 0 / 0 | 0.00 | 2%, witness/1 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `data-plane-kafk` 1.40, `ReplicaFetcherT` 0.40, `twinlog-worker-` 0.25, `C2 CompilerThre` 0.16, `twinlog-stream-` 0.07 |
| east-controllers | `data-plane-kafk` 0.04, `C2 CompilerThre` 0.02, `kafka--raft-io` 0.01, `twinlog-worker-` 0.01, `quorum-controll` 0.01 |
| load | `group` 0.25, `watcher-west` 0.25, `light-producer-` 0.24, `light-group` 0.23, `watcher-east` 0.23 |
| west | `data-plane-kafk` 0.71, `ReplicaFetcherT` 0.46, `C2 CompilerThre` 0.24, `twinlog-feed` 0.22, `twinlog-worker-` 0.16 |
| west-controllers | `data-plane-kafk` 0.05, `C2 CompilerThre` 0.04, `kafka--raft-io` 0.02, `quorum-controll` 0.02, `twinlog-worker-` 0.01 |
| witness | `server-dispatch` 0.07, `VM Periodic Tas` 0.00, `server-listener` 0.00, `pool--thread` 0.00, `C1 CompilerThre` 0.00 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 230 | 1.97 | 2.16 | 341 | 0.56 | 0.14 |
| east: FetchFollower | 382 | 0.73 | 1.12 | 4.88 | 0.54 | 0.27 |
| east: FetchConsumer | 1293 | 0.82 | 0.09 | 72.7 | 0.65 | 0.21 |
| east: AddPartitionsToTxn | 284 | 0.74 | 0.08 | 4.97 | 0.48 | 0.07 |
| east: EndTxn | 5 | 1.15 | 0.85 | 223 | 0.89 | 0.13 |
| east: WriteTxnMarkers | 15 | 1.35 | 0.88 | 257 | 0.92 | 0.12 |
| east: OffsetCommit | 45 | 1.22 | 0.21 | 215 | 0.88 | 0.13 |
| west: Produce | 10 | 0.91 | 1.49 | 0.00 | 0.73 | 0.12 |
| west: FetchFollower | 460 | 0.37 | 0.64 | 4.86 | 0.31 | 0.18 |
| west: FetchConsumer | 540 | 0.49 | 0.16 | 28.3 | 0.42 | 0.10 |

## The link: A frozen standby broker

From 2027-01-10T14:04:04Z, for 16.0 s, with east writing. It carried 279 of 280 MB/s.
A write's limit is stock Kafka's time and one round trip, of 60 ms.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| A broker of west has synced its logs |  |  | 0.17 | west/17 |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 8959 | 164 | 461 | 1,466 | 2,376 |
| A light producer's write | 887090 | 713 | 2,179 | 3,981 | 8,913 |
| A probe | 96000 | 270 | 918 | 1,851 | 2,572 |
| A write in a transaction | 3804 | 680 | 1,696 | 2,998 | 4,489 |
| A commit, protocol 1 | 459 | 717 | 2,032 | 3,441 | 3,965 |
| A commit, protocol 2 | 523 | 557 | 1,475 | 2,425 | 3,523 |
| A stock group's commit of offsets | 28492 | 160 | 483 | 1,516 | 2,146 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (12) | 2.69 | 34 | 12 | 1 | 12 | 35 | 73 / 136 / 71 | 0.03 | 56%, east/4 |
| east-controllers (1) | 0.10 | 5 | 6 | 0 | 10 | 80 | 0 / 0 / 0 | 0.21 | 10%, east-controllers/2 |
| load (11) | 1.57 | 20 | 12 | 0 | 23 | 44 | 97 / 27 / 0 | 0.01 | 56%, load/32 |
| west (12) | 2.67 | 34 | 13 | 1 | 9 | 45 | 72 / 78 / 70 | 0.02 | 49%, west/17 |
| west-controllers (1) | 0.18 | 9 | 5 | 0 | 0 | 85 | 0 / 1 / 0 | 0.10 | 0%, west-controllers/3 |
| witness (1) | 0.08 | 2 | 3 | 0 | 7 | 88 | 0 / 0 / 0 | 0.00 | 7%, witness/1 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `data-plane-kafk` 1.54, `ReplicaFetcherT` 0.34, `twinlog-worker-` 0.29, `C2 CompilerThre` 0.15, `twinlog-stream-` 0.09 |
| east-controllers | `data-plane-kafk` 0.04, `C2 CompilerThre` 0.02, `kafka--raft-io` 0.02, `quorum-controll` 0.01, `twinlog-worker-` 0.01 |
| load | `group` 0.27, `watcher-west` 0.26, `light-producer-` 0.25, `watcher-east` 0.24, `light-group` 0.22 |
| west | `data-plane-kafk` 0.82, `C2 CompilerThre` 0.46, `ReplicaFetcherT` 0.45, `twinlog-feed` 0.22, `twinlog-worker-` 0.19 |
| west-controllers | `data-plane-kafk` 0.05, `C2 CompilerThre` 0.04, `kafka--raft-io` 0.03, `quorum-controll` 0.02, `twinlog-worker-` 0.01 |
| witness | `server-dispatch` 0.08, `VM Periodic Tas` 0.00, `server-listener` 0.00, `pool--thread` 0.00, `Monitor Deflati` 0.00 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 278 | 1.11 | 1.57 | 269 | 0.50 | 0.11 |
| east: FetchFollower | 458 | 0.69 | 1.10 | 3.11 | 0.53 | 0.26 |
| east: FetchConsumer | 1585 | 0.74 | 0.08 | 68.8 | 0.60 | 0.19 |
| east: AddPartitionsToTxn | 257 | 0.72 | 0.08 | 5.42 | 0.46 | 0.08 |
| east: EndTxn | 6 | 1.11 | 0.72 | 175 | 0.74 | 0.08 |
| east: WriteTxnMarkers | 17 | 1.18 | 0.62 | 208 | 0.88 | 0.11 |
| east: OffsetCommit | 51 | 1.10 | 0.17 | 170 | 0.79 | 0.10 |
| west: Produce | 9 | 0.33 | 0.75 | 0.00 | 0.21 | 0.03 |
| west: FetchFollower | 645 | 0.22 | 0.47 | 4.20 | 0.19 | 0.09 |
| west: FetchConsumer | 627 | 0.38 | 0.18 | 21.6 | 0.23 | 0.05 |

## The link: After the freeze

From 2027-01-10T14:04:20Z, for 17.6 s, with east writing. It carried 254 of 280 MB/s.
A write's limit is stock Kafka's time and one round trip, of 60 ms.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| A broker of west has synced its logs |  |  | 0.11 | west/17 |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 9858 | 158 | 461 | 3,637 | 5,538 |
| A light producer's write | 975810 | 610 | 2,654 | 14,287 | 35,389 |
| A probe | 105264 | 255 | 909 | 5,046 | 7,078 |
| A write in a transaction | 4400 | 565 | 1,614 | 6,881 | 14,483 |
| A commit, protocol 1 | 572 | 528 | 1,802 | 6,423 | 11,862 |
| A commit, protocol 2 | 604 | 457 | 1,376 | 7,045 | 15,335 |
| A stock group's commit of offsets | 31742 | 156 | 403 | 1,958 | 4,817 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (12) | 2.69 | 34 | 13 | 1 | 9 | 36 | 67 / 128 / 62 | 0.03 | 45%, east/13 |
| east-controllers (1) | 0.09 | 4 | 5 | 0 | 4 | 87 | 0 / 0 / 0 | 0.16 | 4%, east-controllers/2 |
| load (11) | 1.40 | 18 | 12 | 0 | 19 | 49 | 89 / 25 / 0 | 0.01 | 44%, load/34 |
| west (12) | 2.36 | 30 | 13 | 1 | 7 | 44 | 67 / 73 / 65 | 0.02 | 46%, west/26 |
| west-controllers (1) | 0.16 | 8 | 4 | 0 | 0 | 88 | 0 / 1 / 0 | 0.13 | 0%, west-controllers/3 |
| witness (1) | 0.09 | 2 | 5 | 0 | 10 | 83 | 0 / 0 / 0 | 0.00 | 10%, witness/1 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `data-plane-kafk` 1.57, `ReplicaFetcherT` 0.33, `twinlog-worker-` 0.29, `twinlog-stream-` 0.09, `C2 CompilerThre` 0.09 |
| east-controllers | `data-plane-kafk` 0.04, `kafka--raft-io` 0.01, `twinlog-worker-` 0.01, `C2 CompilerThre` 0.01, `quorum-controll` 0.01 |
| load | `group` 0.30, `watcher-west` 0.28, `watcher-east` 0.25, `light-producer-` 0.24, `light-group` 0.23 |
| west | `data-plane-kafk` 0.94, `ReplicaFetcherT` 0.49, `C2 CompilerThre` 0.24, `twinlog-feed` 0.22, `twinlog-worker-` 0.18 |
| west-controllers | `C2 CompilerThre` 0.05, `data-plane-kafk` 0.04, `kafka--raft-io` 0.02, `quorum-controll` 0.02, `twinlog-worker-` 0.01 |
| witness | `server-dispatch` 0.08, `VM Periodic Tas` 0.00, `C1 CompilerThre` 0.00, `pool--thread` 0.00, `server-listener` 0.00 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 289 | 1.10 | 1.49 | 246 | 0.51 | 0.11 |
| east: FetchFollower | 496 | 0.64 | 1.03 | 3.54 | 0.46 | 0.25 |
| east: FetchConsumer | 1681 | 0.72 | 0.08 | 64.3 | 0.55 | 0.17 |
| east: AddPartitionsToTxn | 259 | 0.65 | 0.07 | 4.90 | 0.42 | 0.08 |
| east: EndTxn | 6 | 1.13 | 0.66 | 163 | 0.68 | 0.09 |
| east: WriteTxnMarkers | 18 | 1.33 | 0.66 | 174 | 0.80 | 0.10 |
| east: OffsetCommit | 53 | 1.07 | 0.16 | 162 | 0.74 | 0.09 |
| west: Produce | 9 | 1.58 | 1.05 | 0.00 | 0.35 | 0.05 |
| west: FetchFollower | 690 | 0.26 | 0.59 | 3.62 | 0.19 | 0.11 |
| west: FetchConsumer | 704 | 0.45 | 0.19 | 20.0 | 0.23 | 0.05 |

## The link: The switchover to west

From 2027-01-10T14:04:37.601Z, for 44.4 s, with west writing. It carried 267 of 280 MB/s.
**It took 30.4 s, against a limit of 2.28 s:** 3 x 60 ms between the sites, and a steady write's p99. Machines are shown until 90% of each kind of client were across, at 16.9 s.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| A broker of west has synced its logs |  |  | 0.18 | west/17 |
| east begins `fence` |  |  | 6.56 | east/4 |
| east begins `final_point` |  |  | 6.65 | east/4 |
| east begins `catch_up` |  |  | 7.06 | east/4 |
| west begins `settle` |  |  | 8.08 | west/16 |
| west begins `cut` |  |  | 8.18 | west/16 |
| east begins `raise_epochs` |  |  | 17.5 | east/4 |
| east begins `retire_transactions` |  |  | 17.5 | east/4 |
| east begins `topics` |  |  | 18.8 | east/4 |
| east begins `partitions` |  |  | 18.9 | east/4 |
| east begins `groups` |  |  | 19.1 | east/4 |
| east begins `usable_point` |  |  | 19.2 | east/4 |
| A broker of east, from its own turn: `shadows_aligned` | 2.65 | 2.71 | 3.76 | east/5: its host took 2%, its disk 1%, and it used 1.80 cores; its group's median 13%, 1% and 2.50 |
| A broker of east, from its own turn: `aligned` | 3.04 | 3.53 | 4.59 | east/5: its host took 2%, its disk 1%, and it used 1.80 cores; its group's median 13%, 1% and 2.50 |
| A broker of east, from its own turn: `shadows_renewed` | 3.61 | 4.45 | 4.92 | east/5: its host took 2%, its disk 1%, and it used 1.80 cores; its group's median 13%, 1% and 2.50 |
| A broker of east, from its own turn: `raised` | 9.41 | 9.44 | 9.46 | east/12: its host took 2%, its disk 1%, and it used 3.19 cores; its group's median 13%, 1% and 2.50 |
| A partition acknowledges a write | 12.0 | 13.7 | 30.4 | drill-plain-116-20 from probe-6 |
| A group reads | 11.9 | 12.9 | 13.8 | light-group-489 |
| A transactional producer is across | 13.2 | 16.9 | 24.9 | transactor-52 (transaction protocol 2) |

| The link changed, s | On | Phase | Protection | Why |
|---|---|---|---|---|
| 6.56 | east/4 | FENCED | HOLDING | switchover by User:ANONYMOUS |
| 6.66 | west/16 | FOLLOWING | LEVEL | news of the writer |
| 7.97 | east/4 | REJOINING | LEVEL | the standby holds the final point |
| 8.04 | west/16 | PROMOTING | HOLDING | switchover by User:ANONYMOUS |
| 10.5 | west/16 | WRITING | HOLDING | the cuts are made and the old writer is fenced |
| 38.5 | east/4 | FOLLOWING | LEVEL | reconciled, with a usable point |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 24875 | 305 | 4,391 | 16,712 | 30,147 |
| A light producer's write | 2462820 | 2,834 | 16,908 | 27,525 | 46,399 |
| A probe | 267000 | 754 | 11,928 | 42,992 | 52,953 |
| A write in a transaction | 4510 | 2,245 | 6,128 | 10,486 | 12,780 |
| A commit, protocol 1 | 539 | 3,195 | 7,602 | 11,928 | 13,763 |
| A commit, protocol 2 | 623 | 2,507 | 6,914 | 10,813 | 13,042 |
| A stock group's commit of offsets | 54812 | 180 | 2,327 | 9,437 | 11,993 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (12) | 2.72 | 34 | 8 | 1 | 12 | 44 | 56 / 70 / 48 | 0.03 | 30%, east/9 |
| east-controllers (1) | 0.25 | 12 | 5 | 0 | 3 | 80 | 0 / 0 / 0 | 0.14 | 3%, east-controllers/2 |
| load (11) | 2.88 | 36 | 7 | 0 | 7 | 40 | 69 / 23 / 0 | 0.02 | 35%, load/34 |
| west (12) | 2.62 | 33 | 9 | 1 | 6 | 50 | 56 / 86 / 27 | 0.09 | 28%, west/26 |
| west-controllers (1) | 0.09 | 4 | 3 | 0 | 0 | 92 | 0 / 0 / 0 | 0.22 | 0%, west-controllers/3 |
| witness (1) | 0.08 | 2 | 3 | 0 | 2 | 93 | 0 / 0 / 0 | 0.01 | 2%, witness/1 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `C2 CompilerThre` 0.93, `data-plane-kafk` 0.69, `ReplicaFetcherT` 0.20, `twinlog-worker-` 0.14, `C1 CompilerThre` 0.08 |
| east-controllers | `C2 CompilerThre` 0.13, `data-plane-kafk` 0.05, `kafka--raft-io` 0.02, `quorum-controll` 0.02, `C1 CompilerThre` 0.01 |
| load | `kafka-producer-` 1.65, `C2 CompilerThre` 0.29, `group` 0.20, `light-producer-` 0.20, `light-group` 0.18 |
| west | `C2 CompilerThre` 0.90, `data-plane-kafk` 0.80, `ReplicaFetcherT` 0.27, `twinlog-worker-` 0.23, `C1 CompilerThre` 0.12 |
| west-controllers | `C2 CompilerThre` 0.03, `data-plane-kafk` 0.03, `kafka--raft-io` 0.01, `twinlog-worker-` 0.01, `quorum-controll` 0.01 |
| witness | `server-dispatch` 0.08, `VM Periodic Tas` 0.00, `server-listener` 0.00, `GC Thread` 0.00, `C1 CompilerThre` 0.00 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 92 | 229 | 1.17 | 376 | 0.56 | 0.17 |
| east: FetchFollower | 242 | 0.53 | 1.19 | 19.6 | 0.48 | 0.19 |
| east: FetchConsumer | 514 | 9.20 | 0.29 | 115 | 0.46 | 0.15 |
| east: AddPartitionsToTxn | 191 | 0.34 | 0.05 | 1.51 | 0.22 | 0.04 |
| east: EndTxn | 4 | 0.31 | 0.43 | 87.3 | 0.27 | 0.02 |
| east: WriteTxnMarkers | 5 | 0.37 | 1.00 | 328 | 0.34 | 0.02 |
| east: OffsetCommit | 25 | 0.41 | 0.13 | 163 | 0.34 | 0.05 |
| east: Metadata | 3 | 214 | 1.48 | 0.07 | 0.87 | 0.24 |
| west: Produce | 47 | 122 | 8.61 | 678 | 1.47 | 0.43 |
| west: FetchFollower | 260 | 1.59 | 2.09 | 14.8 | 0.51 | 0.31 |
| west: FetchConsumer | 385 | 3.75 | 0.75 | 123 | 1.08 | 0.58 |
| west: AddPartitionsToTxn | 74 | 2.90 | 0.76 | 6.33 | 0.93 | 0.12 |
| west: WriteTxnMarkers | 2 | 12.4 | 7.33 | 643 | 2.15 | 0.58 |
| west: OffsetCommit | 8 | 11.7 | 1.85 | 393 | 1.75 | 0.19 |

## The link: The switchover to east

From 2027-01-10T14:05:22.025Z, for 43.3 s, with east writing. It carried 302 of 280 MB/s.
**It took 13.8 s, against a limit of 2.28 s:** 3 x 60 ms between the sites, and a steady write's p99. Machines are shown until 90% of each kind of client were across, at 9.98 s.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| west begins `fence` |  |  | 0.49 | west/16 |
| west begins `final_point` |  |  | 0.60 | west/16 |
| west begins `catch_up` |  |  | 4.14 | west/16 |
| east begins `settle` |  |  | 4.45 | east/4 |
| east begins `cut` |  |  | 4.46 | east/4 |
| west begins `raise_epochs` |  |  | 11.8 | west/16 |
| west begins `retire_transactions` |  |  | 11.8 | west/16 |
| west begins `topics` |  |  | 13.9 | west/16 |
| west begins `partitions` |  |  | 14.0 | west/16 |
| west begins `groups` |  |  | 14.2 | west/16 |
| west begins `usable_point` |  |  | 14.2 | west/16 |
| A broker of west, from its own turn: `shadows_aligned` | 0.80 | 0.97 | 1.47 | west/17: its host took 12%, its disk 0%, and it used 4.84 cores; its group's median 4%, 1% and 2.02 |
| A broker of west, from its own turn: `aligned` | 0.48 | 0.68 | 1.05 | west/17: its host took 12%, its disk 0%, and it used 4.84 cores; its group's median 4%, 1% and 2.02 |
| A broker of west, from its own turn: `shadows_renewed` | 1.26 | 1.58 | 2.30 | west/17: its host took 12%, its disk 0%, and it used 4.84 cores; its group's median 4%, 1% and 2.02 |
| A broker of west, from its own turn: `raised` | 7.30 | 7.35 | 7.35 | west/17: its host took 12%, its disk 0%, and it used 4.84 cores; its group's median 4%, 1% and 2.02 |
| A partition acknowledges a write | 5.85 | 7.60 | 13.3 | drill-plain-56-20 from probe-12 |
| A group reads | 5.85 | 6.90 | 8.41 | light-group-245 |
| A transactional producer is across | 7.49 | 9.98 | 13.8 | transactor-115 (transaction protocol 1) |

| The link changed, s | On | Phase | Protection | Why |
|---|---|---|---|---|
| 0.51 | west/16 | FENCED | HOLDING | switchover by User:ANONYMOUS |
| 0.53 | east/4 | FOLLOWING | LEVEL | news of the writer |
| 4.41 | west/16 | REJOINING | LEVEL | the standby holds the final point |
| 4.60 | east/4 | PROMOTING | HOLDING | switchover by User:ANONYMOUS |
| 4.78 | east/4 | WRITING | HOLDING | the cuts are made and the old writer is fenced |
| 19.2 | west/16 | FOLLOWING | LEVEL | reconciled, with a usable point |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 24235 | 281 | 3,178 | 7,635 | 12,452 |
| A light producer's write | 2399341 | 1,892 | 8,061 | 15,270 | 32,244 |
| A probe | 259056 | 639 | 7,406 | 15,139 | 20,316 |
| A write in a transaction | 5836 | 1,368 | 4,325 | 9,765 | 16,908 |
| A commit, protocol 1 | 694 | 1,606 | 4,981 | 9,765 | 15,335 |
| A commit, protocol 2 | 820 | 1,188 | 4,325 | 8,028 | 10,420 |
| A stock group's commit of offsets | 59022 | 190 | 692 | 2,228 | 5,407 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (12) | 2.07 | 26 | 8 | 1 | 10 | 51 | 61 / 113 / 17 | 0.05 | 47%, east/9 |
| east-controllers (1) | 0.16 | 8 | 5 | 0 | 6 | 81 | 0 / 0 / 0 | 0.21 | 6%, east-controllers/2 |
| load (11) | 3.50 | 44 | 7 | 0 | 8 | 37 | 80 / 27 / 0 | 0.05 | 35%, load/29 |
| west (12) | 1.70 | 21 | 8 | 1 | 3 | 61 | 58 / 61 / 42 | 0.02 | 39%, west/26 |
| west-controllers (1) | 0.16 | 8 | 3 | 0 | 18 | 70 | 0 / 0 / 0 | 0.18 | 18%, west-controllers/3 |
| witness (1) | 0.07 | 2 | 2 | 0 | 1 | 95 | 0 / 0 / 0 | 0.00 | 1%, witness/1 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `data-plane-kafk` 0.62, `C2 CompilerThre` 0.48, `twinlog-worker-` 0.18, `ReplicaFetcherT` 0.18, `stages` 0.08 |
| east-controllers | `C2 CompilerThre` 0.07, `data-plane-kafk` 0.04, `kafka--raft-io` 0.02, `quorum-controll` 0.01, `twinlog-worker-` 0.01 |
| load | `kafka-producer-` 2.39, `light-producer-` 0.22, `light-group` 0.22, `group` 0.20, `watcher-west` 0.13 |
| west | `C2 CompilerThre` 0.77, `data-plane-kafk` 0.50, `ReplicaFetcherT` 0.17, `twinlog-worker-` 0.13, `twinlog-feed` 0.08 |
| west-controllers | `data-plane-kafk` 0.05, `C2 CompilerThre` 0.04, `kafka--raft-io` 0.02, `quorum-controll` 0.02, `twinlog-worker-` 0.01 |
| witness | `server-dispatch` 0.07, `VM Periodic Tas` 0.00, `server-listener` 0.00 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 71 | 77.9 | 2.33 | 677 | 0.75 | 0.13 |
| east: FetchFollower | 160 | 0.67 | 1.22 | 28.3 | 0.56 | 0.26 |
| east: FetchConsumer | 396 | 0.76 | 0.13 | 110 | 0.62 | 0.56 |
| east: AddPartitionsToTxn | 129 | 0.75 | 0.14 | 6.04 | 0.48 | 0.07 |
| east: EndTxn | 2 | 2.63 | 1.33 | 409 | 1.07 | 0.14 |
| east: WriteTxnMarkers | 4 | 1.13 | 1.36 | 572 | 0.96 | 0.06 |
| east: OffsetCommit | 15 | 0.85 | 0.21 | 279 | 0.76 | 0.09 |
| east: Metadata | 3 | 259 | 2.03 | 55.9 | 1.15 | 0.08 |
| west: Produce | 60 | 500 | 3.22 | 306 | 1.14 | 0.54 |
| west: FetchFollower | 179 | 0.45 | 1.29 | 31.5 | 0.35 | 0.17 |
| west: FetchConsumer | 339 | 4.73 | 0.69 | 150 | 0.64 | 0.25 |
| west: AddPartitionsToTxn | 46 | 0.38 | 0.08 | 3.40 | 0.17 | 0.04 |
| west: EndTxn | 11 | 0.88 | 0.59 | 16.8 | 0.40 | 0.13 |
| west: WriteTxnMarkers | 1 | 5.21 | 4.25 | 639 | 0.79 | 0.17 |
| west: OffsetCommit | 24 | 0.75 | 0.32 | 56.9 | 0.45 | 0.11 |
| west: Metadata | 2 | 16.4 | 2.71 | 0.00 | 0.54 | 0.12 |

## The link: The loss of east

From 2027-01-10T14:06:05.302Z, for 5.32 s, with east writing. It carried 0.00 of 280 MB/s.
A write's limit is stock Kafka's time and one round trip, of 60 ms.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| A broker of west has synced its logs | 1.18 | 1.45 | 1.53 | west/26: its host took 40%, its disk 5%, and it used 1.83 cores; its group's median 1%, 8% and 1.33 |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 2979 | 4,588 | 6,783 | 9,961 | 13,304 |
| A light producer's write | 294614 | 7,766 | 11,534 | 14,942 | 21,103 |
| A probe | 31944 | 5,571 | 8,159 | 12,452 | 14,615 |
| A write in a transaction | 20 | 9,961 | 13,042 | 16,908 | 16,908 |
| A commit, protocol 1 | 10 | 10,813 | 13,500 | 13,828 | 13,828 |
| A commit, protocol 2 | 10 | 12,780 | 16,056 | 17,433 | 17,433 |
| A stock group's commit of offsets | 498 | 4,080 | 6,259 | 6,455 | 6,455 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (12) | 0.00 | 0 | 2 | 0 | 0 | 96 | 0 / 0 / 0 | 0.00 | 8%, east/9 |
| east-controllers (1) | 0.00 | 0 | 1 | 0 | 1 | 98 | 0 / 0 / 0 | 0.00 | 1%, east-controllers/2 |
| load (11) | 0.72 | 9 | 3 | 0 | 4 | 79 | 0 / 0 / 0 | 0.03 | 15%, load/32 |
| west (12) | 0.95 | 12 | 3 | 3 | 1 | 80 | 0 / 0 / 53 | 0.00 | 23%, west/26 |
| west-controllers (1) | 0.05 | 3 | 3 | 0 | 0 | 94 | 0 / 0 / 0 | 0.05 | 0%, west-controllers/3 |
| witness (1) | 0.03 | 1 | 2 | 0 | 0 | 97 | 0 / 0 / 0 | 0.00 | 0%, witness/1 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| load | `C2 CompilerThre` 0.21, `light-producer-` 0.14, `kafka-producer-` 0.13, `light-group` 0.10, `group` 0.07 |
| west | `C2 CompilerThre` 0.46, `twinlog-worker-` 0.13, `data-plane-kafk` 0.09, `twinlog-dial` 0.09, `stages` 0.06 |
| west-controllers | `data-plane-kafk` 0.03, `kafka--raft-io` 0.01, `quorum-controll` 0.00, `twinlog-worker-` 0.00, `GC Thread` 0.00 |
| witness | `server-dispatch` 0.03, `VM Periodic Tas` 0.00 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| west: Produce | 11 | 27.7 | 0.32 | 6.38 | 0.59 | 0.03 |
| west: FetchFollower | 49 | 0.38 | 0.69 | 153 | 0.32 | 0.14 |
| west: FetchConsumer | 80 | 0.39 | 0.15 | 262 | 0.30 | 0.06 |
| west: Metadata | 6 | 2,040 | 0.58 | 0.09 | 0.31 | 0.05 |

## The link: The failover-late to west

From 2027-01-10T14:06:10.617Z, for 32.1 s, with west writing. It carried 331 of 280 MB/s.
**It took 20.1 s, against a limit of 2.16 s:** 1 x 60 ms between the sites, and a steady write's p99. Machines are shown until 90% of each kind of client were across, at 11.0 s.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| west begins `seal` |  |  | 0.36 | west/16 |
| west begins `lease_wait` |  |  | 0.36 | west/16 |
| west begins `settle` |  |  | 0.36 | west/16 |
| west begins `cut` |  |  | 0.36 | west/16 |
| A broker of west has synced its logs | 0.72 | 0.88 | 0.89 | west/22: its host took 1%, its disk 0%, and it used 1.23 cores; its group's median 1%, 0% and 1.35 |
| west begins `sync` |  |  | 1.12 | west/16 |
| A partition acknowledges a write | 1.81 | 3.29 | 7.23 | drill-plain-95-22 from probe-7 |
| A group reads | 1.64 | 2.50 | 11.1 | light-group-740 |
| A transactional producer is across | 6.26 | 11.0 | 20.1 | transactor-9 (transaction protocol 1) |

| The link changed, s | On | Phase | Protection | Why |
|---|---|---|---|---|
| 0.17 | west/16 | FOLLOWING | LEVEL | a failover is being decided, so the writer gets no lease for now |
| 0.36 | west/16 | PROMOTING | DEGRADED | failover by User:ANONYMOUS |
| 1.26 | west/16 | WRITING | DEGRADED | the cuts are made and the old writer is fenced |
| 17.4 | east/4 | DEPOSED | HOLDING | the other cluster has sealed generation 3 |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 17951 | 118 | 1,253 | 3,981 | 11,469 |
| A light producer's write | 1777215 | 954 | 5,571 | 10,682 | 17,957 |
| A probe | 192000 | 317 | 2,114 | 6,357 | 11,534 |
| A write in a transaction | 5631 | 733 | 2,540 | 5,243 | 9,044 |
| A commit, protocol 1 | 682 | 745 | 2,998 | 5,997 | 8,782 |
| A commit, protocol 2 | 754 | 627 | 2,867 | 6,095 | 8,913 |
| A stock group's commit of offsets | 50129 | 97.3 | 3,097 | 8,847 | 11,141 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (12) | 1.20 | 15 | 4 | 0 | 1 | 80 | 0 / 0 / 0 | 0.00 | 12%, east/9 |
| east-controllers (1) | 0.59 | 29 | 10 | 0 | 0 | 61 | 0 / 0 / 0 | 0.00 | 0%, east-controllers/2 |
| load (11) | 3.19 | 40 | 8 | 0 | 10 | 39 | 91 / 36 / 0 | 0.02 | 39%, load/29 |
| west (12) | 2.83 | 35 | 12 | 1 | 3 | 43 | 95 / 157 / 21 | 0.08 | 49%, west/18 |
| west-controllers (1) | 0.12 | 6 | 5 | 0 | 0 | 89 | 0 / 0 / 0 | 0.27 | 0%, west-controllers/3 |
| witness (1) | 0.04 | 1 | 2 | 0 | 0 | 97 | 0 / 0 / 0 | 0.00 | 0%, witness/1 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `C2 CompilerThre` 1.99, `java` 0.75, `C1 CompilerThre` 0.25, `G1 Conc` 0.03, `kafka--raft-io` 0.01 |
| east-controllers | `java` 0.72, `C2 CompilerThre` 0.69, `C1 CompilerThre` 0.27, `G1 Conc` 0.02, `GC Thread` 0.01 |
| load | `kafka-producer-` 1.76, `light-producer-` 0.31, `light-group` 0.28, `C2 CompilerThre` 0.23, `watcher-west` 0.23 |
| west | `data-plane-kafk` 1.26, `C2 CompilerThre` 0.62, `ReplicaFetcherT` 0.31, `twinlog-worker-` 0.16, `stages` 0.07 |
| west-controllers | `data-plane-kafk` 0.05, `kafka--raft-io` 0.02, `quorum-controll` 0.01, `C2 CompilerThre` 0.01, `twinlog-worker-` 0.01 |
| witness | `server-dispatch` 0.04, `VM Periodic Tas` 0.00 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| west: Produce | 158 | 45.4 | 3.90 | 522 | 1.51 | 0.47 |
| west: FetchFollower | 249 | 1.65 | 2.97 | 10.1 | 0.46 | 0.37 |
| west: FetchConsumer | 625 | 3.93 | 0.50 | 59.3 | 0.92 | 0.36 |
| west: AddPartitionsToTxn | 190 | 2.08 | 0.38 | 8.50 | 0.45 | 0.07 |
| west: EndTxn | 5 | 8.55 | 109 | 91.5 | 1.44 | 1.26 |
| west: WriteTxnMarkers | 7 | 13.4 | 4.13 | 330 | 1.41 | 0.21 |
| west: OffsetCommit | 34 | 3.18 | 0.29 | 200 | 0.92 | 0.35 |
| west: Metadata | 4 | 621 | 2.69 | 16.1 | 1.39 | 0.32 |

## The link: The rejoin of east

From 2027-01-10T14:06:42.674Z, for 79.5 s, with west writing. It carried 277 of 280 MB/s.
A write's limit is stock Kafka's time and one round trip, of 60 ms.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| east begins `raise_epochs` |  |  | 1.14 | east/4 |
| east begins `retire_transactions` |  |  | 1.26 | east/4 |
| east begins `topics` |  |  | 3.87 | east/4 |
| east begins `partitions` |  |  | 4.18 | east/4 |
| east begins `groups` |  |  | 19.7 | east/4 |
| east begins `usable_point` |  |  | 19.8 | east/4 |
| A broker of east, from its own turn: `shadows_renewed` | 0.00 | 0.00 | 0.00 | east/12: its host took 6%, its disk 1%, and it used 3.75 cores; its group's median 7%, 1% and 2.83 |
| A broker of east, from its own turn: `raised` | 0.29 | 0.43 | 0.63 | east/9: its host took 48%, its disk 1%, and it used 2.74 cores; its group's median 7%, 1% and 2.83 |
| A broker of east, from its own turn: `shadows_aligned` | 1.20 | 2.08 | 2.50 | east/9: its host took 48%, its disk 1%, and it used 2.74 cores; its group's median 7%, 1% and 2.83 |
| A broker of east, from its own turn: `aligned` | 13.9 | 14.7 | 15.5 | east/9: its host took 48%, its disk 1%, and it used 2.74 cores; its group's median 7%, 1% and 2.83 |

| The link changed, s | On | Phase | Protection | Why |
|---|---|---|---|---|
| 1.13 | east/4 | REJOINING | DEGRADED | rejoin by User:ANONYMOUS |
| 1.19 | west/16 | WRITING | DEGRADED | others can grant the leases |
| 1.26 | west/16 | WRITING | DEGRADED | a failover would outlast its own last lease |
| 1.48 | east/4 | REJOINING | DEGRADED | news of the writer |
| 52.8 | east/4 | FOLLOWING | DEGRADED | reconciled, with a usable point |
| 60.5 | west/16 | WRITING | RETURNING | the standby keeps up |
| 60.6 | east/4 | FOLLOWING | DEGRADED | news of the writer |
| 60.7 | west/16 | WRITING | HOLDING | every broker holds its answers |
| 60.9 | east/4 | FOLLOWING | LEVELLING | the writer holds its answers |
| 61.5 | east/4 | FOLLOWING | LEVEL | it has all that the writer acknowledged |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 44494 | 187 | 1,012 | 2,441 | 4,784 |
| A light producer's write | 4395271 | 1,106 | 3,473 | 5,931 | 26,083 |
| A probe | 477000 | 373 | 1,622 | 3,555 | 5,538 |
| A write in a transaction | 12935 | 1,171 | 3,604 | 6,586 | 10,879 |
| A commit, protocol 1 | 1546 | 1,360 | 4,112 | 7,602 | 10,027 |
| A commit, protocol 2 | 1757 | 1,057 | 3,473 | 7,635 | 11,207 |
| A stock group's commit of offsets | 132670 | 211 | 1,425 | 6,881 | 11,600 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (12) | 2.71 | 34 | 11 | 1 | 11 | 35 | 106 / 108 / 121 | 0.02 | 49%, east/9 |
| east-controllers (1) | 0.24 | 12 | 5 | 0 | 5 | 78 | 0 / 0 / 2 | 0.17 | 5%, east-controllers/2 |
| load (11) | 1.48 | 18 | 11 | 0 | 12 | 53 | 108 / 27 / 7 | 0.01 | 36%, load/30 |
| west (12) | 2.78 | 35 | 13 | 1 | 9 | 34 | 73 / 152 / 68 | 0.07 | 31%, west/26 |
| west-controllers (1) | 0.07 | 3 | 4 | 0 | 1 | 92 | 0 / 0 / 0 | 0.18 | 1%, west-controllers/3 |
| witness (1) | 0.08 | 2 | 4 | 0 | 7 | 87 | 0 / 0 / 1 | 0.00 | 7%, witness/1 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `data-plane-kafk` 0.78, `C2 CompilerThre` 0.68, `ReplicaFetcherT` 0.39, `twinlog-feed` 0.24, `twinlog-worker-` 0.15 |
| east-controllers | `C2 CompilerThre` 0.11, `data-plane-kafk` 0.05, `kafka--raft-io` 0.03, `quorum-controll` 0.02, `C1 CompilerThre` 0.01 |
| load | `group` 0.29, `watcher-east` 0.26, `light-group` 0.26, `watcher-west` 0.25, `light-producer-` 0.25 |
| west | `data-plane-kafk` 1.69, `twinlog-worker-` 0.31, `ReplicaFetcherT` 0.30, `C2 CompilerThre` 0.23, `kafka-scheduler` 0.09 |
| west-controllers | `data-plane-kafk` 0.03, `C2 CompilerThre` 0.01, `kafka--raft-io` 0.01, `twinlog-worker-` 0.01, `quorum-controll` 0.00 |
| witness | `server-dispatch` 0.08, `VM Periodic Tas` 0.00, `server-listener` 0.00, `pool--thread` 0.00, `Monitor Deflati` 0.00 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 10 | 1.44 | 1.94 | 0.00 | 1.00 | 0.09 |
| east: FetchFollower | 412 | 0.45 | 1.23 | 4.99 | 0.38 | 0.40 |
| east: FetchConsumer | 428 | 0.73 | 0.48 | 36.1 | 0.62 | 0.12 |
| east: Metadata | 1 | 1.89 | 3.37 | 0.00 | 1.86 | 0.11 |
| west: Produce | 246 | 17.7 | 2.99 | 320 | 0.71 | 0.26 |
| west: FetchFollower | 406 | 1.33 | 1.99 | 4.43 | 0.45 | 0.27 |
| west: FetchConsumer | 1471 | 1.75 | 0.25 | 77.2 | 0.66 | 0.91 |
| west: AddPartitionsToTxn | 326 | 1.48 | 0.11 | 5.12 | 0.43 | 0.08 |
| west: EndTxn | 4 | 5.04 | 1.44 | 269 | 0.85 | 0.16 |
| west: WriteTxnMarkers | 11 | 6.22 | 1.70 | 278 | 1.16 | 0.21 |
| west: OffsetCommit | 45 | 3.31 | 0.25 | 215 | 0.85 | 0.20 |
