# The tables of ten minutes at full size

As `twinlog drill` printed them, for [this entry](ten-minutes-at-full-size.md). Stock Kafka's come first.

## Stock Kafka: Steady running

From 2027-01-10T15:06:38Z, for 75.0 s, with east writing. It carried 1,996 of 2000 MB/s.
A write's limit is stock Kafka's time and one round trip, of 60 ms.

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 299935 | 91.6 | 255 | 823 | 7,373 |
| A light producer's write | 29639016 | 733 | 1,827 | 5,669 | 16,122 |
| A probe | 1079743 | 158 | 371 | 2,523 | 7,832 |
| A write in a transaction | 91331 | 387 | 803 | 1,819 | 8,978 |
| A commit, protocol 1 | 12060 | 291 | 696 | 1,753 | 6,849 |
| A commit, protocol 2 | 11344 | 289 | 905 | 4,096 | 9,110 |
| A stock group's commit of offsets | 688939 | 84.5 | 209 | 537 | 3,228 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (48) | 2.86 | 36 | 20 | 1 | 6 | 36 | 128 / 253 / 123 | 0.04 | 33%, east/16 |
| east-controllers (3) | 0.04 | 2 | 4 | 0 | 1 | 92 | 0 / 0 / 0 | 0.00 | 4%, east-controllers/2 |
| load (41) | 2.41 | 30 | 18 | 0 | 6 | 40 | 173 / 51 / 0 | 0.01 | 52%, load/113 |
| west (48) | 0.00 | 0 | 1 | 0 | 0 | 99 | 0 / 0 / 0 | 0.00 | 3%, west/58 |
| west-controllers (3) | 0.00 | 0 | 2 | 0 | 0 | 98 | 0 / 0 / 0 | 0.00 | 2%, west-controllers/7 |
| witness (1) | 0.00 | 0 | 1 | 0 | 0 | 99 | 0 / 0 / 0 | 0.00 | 0%, witness/1 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `data-plane-kafk` 1.88, `ReplicaFetcherT` 0.63, `C2 CompilerThre` 0.10, `kafka-scheduler` 0.06, `watch` 0.03 |
| east-controllers | `data-plane-kafk` 0.01, `kafka--raft-io` 0.01, `C2 CompilerThre` 0.00, `kafka--raft-ou` 0.00, `C1 CompilerThre` 0.00 |
| load | `group` 0.44, `light-producer-` 0.44, `light-group` 0.38, `watcher-west` 0.36, `watcher-east` 0.36 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 708 | 1.03 | 0.71 | 78.4 | 0.83 | 0.17 |
| east: FetchFollower | 1137 | 0.85 | 0.56 | 3.87 | 0.52 | 0.15 |
| east: FetchConsumer | 2751 | 0.99 | 0.06 | 76.7 | 0.75 | 0.26 |
| east: AddPartitionsToTxn | 78 | 1.11 | 0.13 | 15.3 | 0.62 | 0.11 |
| east: EndTxn | 7 | 1.06 | 0.35 | 59.7 | 1.03 | 0.14 |
| east: WriteTxnMarkers | 25 | 1.40 | 0.26 | 68.1 | 0.79 | 0.14 |
| east: OffsetCommit | 58 | 1.64 | 0.10 | 66.9 | 0.80 | 0.16 |

## The link: Steady running

From 2027-01-10T15:10:05Z, for 75.0 s, with east writing. It carried 1,951 of 2000 MB/s.
A write's limit is stock Kafka's time and one round trip, of 60 ms.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| A broker of west has synced its logs | 0.32 | 54.0 | 54.0 | west/88: its host took 34%, its disk 1%, and it used 2.66 cores; its group's median 9%, 1% and 2.55 |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 300000 | 293 | 782 | 3,408 | 24,379 |
| A light producer's write | 29700000 | 1,081 | 16,056 | 96,469 | 497,025 |
| A probe | 1080000 | 426 | 1,122 | 3,588 | 15,466 |
| A write in a transaction | 58829 | 1,073 | 2,073 | 3,621 | 9,699 |
| A commit, protocol 1 | 7115 | 1,171 | 2,408 | 4,227 | 8,585 |
| A commit, protocol 2 | 8022 | 930 | 1,958 | 3,604 | 7,766 |
| A stock group's commit of offsets | 639328 | 215 | 459 | 1,090 | 3,539 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (48) | 3.24 | 41 | 20 | 1 | 7 | 30 | 126 / 249 / 120 | 0.06 | 25%, east/27 |
| east-controllers (3) | 0.07 | 4 | 4 | 0 | 3 | 89 | 0 / 0 / 0 | 0.00 | 3%, east-controllers/2 |
| load (41) | 2.62 | 33 | 17 | 0 | 8 | 37 | 172 / 50 / 0 | 0.01 | 41%, load/109 |
| west (48) | 2.54 | 32 | 17 | 1 | 9 | 40 | 125 / 129 / 122 | 0.03 | 45%, west/78 |
| west-controllers (3) | 0.07 | 3 | 4 | 0 | 1 | 88 | 0 / 0 / 0 | 0.00 | 5%, west-controllers/7 |
| witness (1) | 0.21 | 5 | 6 | 0 | 1 | 88 | 0 / 0 / 0 | 0.00 | 1%, witness/1 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `data-plane-kafk` 1.67, `ReplicaFetcherT` 0.61, `twinlog-worker-` 0.26, `C2 CompilerThre` 0.21, `twinlog-stream-` 0.08 |
| east-controllers | `data-plane-kafk` 0.04, `C2 CompilerThre` 0.03, `kafka--raft-io` 0.02, `twinlog-worker-` 0.01, `kafka--raft-ou` 0.00 |
| load | `kafka-producer-` 0.55, `light-producer-` 0.43, `group` 0.42, `light-group` 0.39, `watcher-west` 0.34 |
| west | `data-plane-kafk` 0.82, `ReplicaFetcherT` 0.67, `twinlog-feed` 0.34, `C2 CompilerThre` 0.25, `twinlog-worker-` 0.14 |
| west-controllers | `C2 CompilerThre` 0.04, `data-plane-kafk` 0.03, `kafka--raft-io` 0.02, `quorum-controll` 0.00, `twinlog-worker-` 0.00 |
| witness | `server-dispatch` 0.20, `server-listener` 0.00, `VM Periodic Tas` 0.00, `C1 CompilerThre` 0.00, `GC Thread` 0.00 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 539 | 6.27 | 1.77 | 390 | 0.74 | 0.28 |
| east: FetchFollower | 951 | 1.41 | 0.38 | 9.63 | 0.82 | 0.25 |
| east: FetchConsumer | 1950 | 1.39 | 0.09 | 113 | 0.85 | 0.37 |
| east: AddPartitionsToTxn | 139 | 1.68 | 0.23 | 11.0 | 0.85 | 0.17 |
| east: EndTxn | 5 | 2.25 | 1.38 | 234 | 1.21 | 0.31 |
| east: WriteTxnMarkers | 16 | 2.52 | 0.93 | 302 | 1.19 | 0.17 |
| east: OffsetCommit | 58 | 2.68 | 0.25 | 222 | 1.24 | 0.42 |
| west: Produce | 9 | 0.81 | 1.66 | 0.00 | 0.62 | 0.05 |
| west: FetchFollower | 1178 | 0.56 | 0.22 | 18.5 | 0.43 | 0.16 |
| west: FetchConsumer | 743 | 0.63 | 0.07 | 83.2 | 0.51 | 0.09 |

## The link: Steady running, after the first 75 s

From 2027-01-10T15:11:20Z, for 148 s, with east writing. It carried 1,874 of 2000 MB/s.
A write's limit is stock Kafka's time and one round trip, of 60 ms.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| A broker of west has synced its logs | 0.34 | 121 | 121 | west/102: its host took 22%, its disk 2%, and it used 2.19 cores; its group's median 11%, 2% and 2.22 |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 591848 | 311 | 1,065 | 4,194 | 33,292 |
| A light producer's write | 58590475 | 1,688 | 42,992 | 240,124 | 553,648 |
| A probe | 3550992 | 471 | 1,630 | 5,505 | 42,467 |
| A write in a transaction | 103938 | 1,212 | 2,540 | 4,620 | 16,253 |
| A commit, protocol 1 | 12683 | 1,352 | 2,998 | 5,276 | 15,794 |
| A commit, protocol 2 | 14176 | 1,098 | 2,523 | 4,882 | 14,811 |
| A stock group's commit of offsets | 1503917 | 226 | 520 | 1,434 | 4,882 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (48) | 2.96 | 37 | 20 | 1 | 8 | 32 | 122 / 240 / 117 | 0.06 | 37%, east/27 |
| east-controllers (3) | 0.07 | 4 | 5 | 0 | 8 | 83 | 0 / 0 / 0 | 0.00 | 8%, east-controllers/2 |
| load (41) | 2.74 | 34 | 17 | 0 | 10 | 36 | 163 / 50 / 0 | 0.02 | 43%, load/115 |
| west (48) | 2.16 | 27 | 17 | 2 | 10 | 39 | 121 / 126 / 118 | 0.04 | 42%, west/80 |
| west-controllers (3) | 0.04 | 2 | 5 | 0 | 1 | 85 | 0 / 0 / 0 | 0.00 | 8%, west-controllers/7 |
| witness (1) | 0.21 | 5 | 6 | 0 | 2 | 87 | 0 / 0 / 0 | 0.00 | 2%, witness/1 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `data-plane-kafk` 1.60, `ReplicaFetcherT` 0.42, `twinlog-worker-` 0.27, `C2 CompilerThre` 0.11, `twinlog-stream-` 0.09 |
| east-controllers | `data-plane-kafk` 0.04, `C2 CompilerThre` 0.02, `kafka--raft-io` 0.02, `twinlog-worker-` 0.01, `kafka--raft-ou` 0.01 |
| load | `kafka-producer-` 0.71, `light-producer-` 0.43, `group` 0.41, `light-group` 0.36, `watcher-west` 0.34 |
| west | `data-plane-kafk` 0.86, `ReplicaFetcherT` 0.47, `twinlog-feed` 0.25, `twinlog-worker-` 0.13, `C2 CompilerThre` 0.11 |
| west-controllers | `data-plane-kafk` 0.03, `kafka--raft-io` 0.02, `C2 CompilerThre` 0.01, `quorum-controll` 0.00, `twinlog-worker-` 0.00 |
| witness | `server-dispatch` 0.21, `server-listener` 0.00, `VM Periodic Tas` 0.00, `pool--thread` 0.00, `GC Thread` 0.00 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 500 | 8.03 | 1.28 | 473 | 0.76 | 0.27 |
| east: FetchFollower | 965 | 1.08 | 0.36 | 8.05 | 0.70 | 0.20 |
| east: FetchConsumer | 2040 | 1.06 | 0.08 | 113 | 0.81 | 0.44 |
| east: AddPartitionsToTxn | 138 | 1.30 | 0.16 | 11.0 | 0.74 | 0.15 |
| east: EndTxn | 4 | 1.70 | 1.07 | 255 | 1.12 | 0.28 |
| east: WriteTxnMarkers | 14 | 1.88 | 0.69 | 341 | 1.14 | 0.14 |
| east: OffsetCommit | 64 | 1.94 | 0.19 | 247 | 1.23 | 0.38 |
| west: Produce | 9 | 0.71 | 0.98 | 0.00 | 0.53 | 0.05 |
| west: FetchFollower | 1197 | 0.49 | 0.21 | 16.9 | 0.38 | 0.15 |
| west: FetchConsumer | 781 | 0.55 | 0.07 | 75.1 | 0.45 | 0.09 |

## The link: The switchover to west

From 2027-01-10T15:13:47.965Z, for 100 s, with west writing. It carried 1,686 of 2000 MB/s.
**It took 87.2 s, against a limit of 3.59 s:** 3 x 60 ms between the sites, and a steady write's p99. Machines are shown until 90% of each kind of client were across, at 13.4 s.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| A broker of west has synced its logs |  |  | 0.12 | west/102 |
| east begins `fence` |  |  | 6.28 | east/8 |
| east begins `final_point` |  |  | 6.62 | east/8 |
| east begins `catch_up` |  |  | 7.02 | east/8 |
| west begins `settle` |  |  | 7.45 | west/56 |
| west begins `cut` |  |  | 7.53 | west/56 |
| east begins `raise_epochs` |  |  | 16.7 | east/8 |
| east begins `retire_transactions` |  |  | 16.8 | east/8 |
| east begins `topics` |  |  | 18.0 | east/8 |
| east begins `partitions` |  |  | 18.3 | east/8 |
| east begins `groups` |  |  | 19.9 | east/8 |
| east begins `usable_point` |  |  | 20.0 | east/8 |
| A broker of east, from its own turn: `shadows_aligned` | 1.24 | 1.30 | 1.38 | east/21: its host took 13%, its disk 1%, and it used 3.84 cores; its group's median 8%, 1% and 3.37 |
| A broker of east, from its own turn: `aligned` | 1.17 | 1.32 | 1.45 | east/8: its host took 4%, its disk 1%, and it used 3.18 cores; its group's median 8%, 1% and 3.37 |
| A broker of east, from its own turn: `shadows_renewed` | 1.95 | 2.44 | 4.40 | east/42: its host took 2%, its disk 1%, and it used 2.73 cores; its group's median 8%, 1% and 3.37 |
| A broker of east, from its own turn: `raised` | 9.42 | 9.50 | 9.83 | east/27: its host took 34%, its disk 1%, and it used 3.41 cores; its group's median 8%, 1% and 3.37 |
| A broker of east has synced its logs | 94.0 | 95.8 | 95.8 | east/24: its host took 41%, its disk 2%, and it used 2.92 cores; its group's median 12%, 2% and 2.73 |
| A partition acknowledges a write | 9.56 | 10.8 | 39.0 | drill-plain-226-36 from probe-21 |
| A group reads | 9.60 | 10.4 | 87.2 | light-group-2430 |
| A transactional producer is across | 10.6 | 13.4 | 22.0 | transactor-490 (transaction protocol 2) |

| The link changed, s | On | Phase | Protection | Why |
|---|---|---|---|---|
| 6.30 | east/8 | FENCED | HOLDING | switchover by User:ANONYMOUS |
| 6.33 | west/56 | FOLLOWING | LEVEL | news of the writer |
| 7.42 | west/56 | PROMOTING | HOLDING | switchover by User:ANONYMOUS |
| 7.43 | east/8 | REJOINING | LEVEL | the standby holds the final point |
| 8.30 | west/56 | WRITING | HOLDING | the cuts are made and the old writer is fenced |
| 20.0 | east/8 | FOLLOWING | LEVEL | reconciled, with a usable point |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 401840 | 440 | 2,392 | 8,323 | 42,467 |
| A light producer's write | 39638987 | 16,187 | 116,916 | 331,350 | 509,608 |
| A probe | 2411136 | 811 | 4,915 | 17,302 | 41,943 |
| A write in a transaction | 55800 | 1,573 | 3,637 | 6,652 | 15,663 |
| A commit, protocol 1 | 6774 | 1,982 | 4,620 | 7,995 | 15,729 |
| A commit, protocol 2 | 7643 | 1,589 | 3,899 | 7,111 | 11,928 |
| A stock group's commit of offsets | 850990 | 274 | 647 | 1,655 | 4,948 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (48) | 3.21 | 40 | 13 | 1 | 8 | 35 | 66 / 86 / 47 | 0.05 | 44%, east/24 |
| east-controllers (3) | 0.09 | 5 | 7 | 0 | 6 | 73 | 0 / 0 / 0 | 0.00 | 15%, east-controllers/2 |
| load (41) | 4.74 | 59 | 11 | 0 | 4 | 20 | 73 / 40 / 0 | 0.04 | 57%, load/115 |
| west (48) | 2.88 | 36 | 13 | 2 | 7 | 39 | 62 / 96 / 29 | 0.10 | 48%, west/86 |
| west-controllers (3) | 0.03 | 2 | 3 | 0 | 1 | 94 | 0 / 0 / 0 | 0.00 | 1%, west-controllers/5 |
| witness (1) | 0.23 | 6 | 7 | 0 | 4 | 84 | 0 / 0 / 0 | 0.00 | 4%, witness/1 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `C2 CompilerThre` 1.06, `data-plane-kafk` 0.93, `ReplicaFetcherT` 0.25, `twinlog-worker-` 0.18, `C1 CompilerThre` 0.09 |
| east-controllers | `data-plane-kafk` 0.05, `C2 CompilerThre` 0.05, `kafka--raft-io` 0.03, `kafka--raft-ou` 0.01, `quorum-controll` 0.01 |
| load | `kafka-producer-` 3.07, `group` 0.29, `light-producer-` 0.25, `light-group` 0.25, `C2 CompilerThre` 0.21 |
| west | `data-plane-kafk` 0.88, `C2 CompilerThre` 0.74, `ReplicaFetcherT` 0.26, `twinlog-worker-` 0.20, `twinlog-feed` 0.10 |
| west-controllers | `data-plane-kafk` 0.04, `C2 CompilerThre` 0.03, `kafka--raft-io` 0.02, `twinlog-worker-` 0.01, `quorum-controll` 0.01 |
| witness | `server-dispatch` 0.22, `server-listener` 0.00, `VM Periodic Tas` 0.00, `C1 CompilerThre` 0.00, `pool--thread` 0.00 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 238 | 139 | 42.3 | 246 | 0.75 | 0.39 |
| east: FetchFollower | 649 | 0.97 | 0.47 | 42.7 | 0.67 | 0.13 |
| east: FetchConsumer | 1058 | 8.93 | 0.42 | 186 | 0.63 | 0.39 |
| east: AddPartitionsToTxn | 81 | 0.69 | 0.13 | 6.82 | 0.40 | 0.06 |
| east: EndTxn | 5 | 0.72 | 0.71 | 84.5 | 0.47 | 0.11 |
| east: WriteTxnMarkers | 11 | 1.24 | 1.07 | 175 | 0.59 | 0.04 |
| east: OffsetCommit | 40 | 1.13 | 0.16 | 113 | 0.73 | 0.27 |
| east: Metadata | 5 | 63.4 | 3.83 | 0.95 | 0.81 | 0.15 |
| west: Produce | 81 | 185 | 7.13 | 771 | 2.05 | 0.66 |
| west: FetchFollower | 695 | 2.46 | 0.43 | 35.1 | 0.83 | 0.25 |
| west: FetchConsumer | 663 | 4.39 | 0.20 | 175 | 1.31 | 0.53 |
| west: AddPartitionsToTxn | 35 | 5.56 | 1.96 | 13.0 | 1.97 | 0.35 |
| west: EndTxn | 1 | 12.8 | 12.7 | 294 | 3.04 | 0.86 |
| west: WriteTxnMarkers | 3 | 7.45 | 5.28 | 670 | 3.76 | 0.64 |
| west: OffsetCommit | 18 | 8.23 | 1.22 | 295 | 2.59 | 0.98 |

## The link: The switchover to east

From 2027-01-10T15:15:28.424Z, for 97.5 s, with east writing. It carried 1,578 of 2000 MB/s.
**It took 114 s, against a limit of 3.59 s:** 3 x 60 ms between the sites, and a steady write's p99. Machines are shown until 90% of each kind of client were across, at 12.1 s.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| A broker of east has synced its logs |  |  | 0.62 | east/24 |
| west begins `fence` |  |  | 5.92 | west/56 |
| west begins `final_point` |  |  | 6.13 | west/56 |
| west begins `catch_up` |  |  | 6.75 | west/56 |
| east begins `settle` |  |  | 7.50 | east/8 |
| east begins `cut` |  |  | 7.51 | east/8 |
| west begins `raise_epochs` |  |  | 17.9 | west/56 |
| west begins `retire_transactions` |  |  | 18.0 | west/56 |
| west begins `topics` |  |  | 19.0 | west/56 |
| west begins `partitions` |  |  | 19.2 | west/56 |
| west begins `groups` |  |  | 24.4 | west/56 |
| west begins `usable_point` |  |  | 24.6 | west/56 |
| A broker of west, from its own turn: `aligned` | 1.12 | 1.38 | 1.55 | west/82: its host took 11%, its disk 1%, and it used 2.38 cores; its group's median 9%, 1% and 2.44 |
| A broker of west, from its own turn: `shadows_aligned` | 1.97 | 2.47 | 2.89 | west/73: its host took 33%, its disk 1%, and it used 2.79 cores; its group's median 9%, 1% and 2.44 |
| A broker of west, from its own turn: `shadows_renewed` | 2.80 | 3.58 | 4.45 | west/82: its host took 11%, its disk 1%, and it used 2.38 cores; its group's median 9%, 1% and 2.44 |
| A broker of west, from its own turn: `raised` | 10.6 | 10.6 | 10.8 | west/73: its host took 33%, its disk 1%, and it used 2.79 cores; its group's median 9%, 1% and 2.44 |
| A broker of west has synced its logs |  |  | 31.5 | west/75 |
| A partition acknowledges a write | 9.31 | 9.88 | 22.0 | drill-plain-117-43 from probe-35 |
| A group reads | 10.7 | 11.6 | 114 | light-group-626 |
| A transactional producer is across | 10.1 | 12.1 | 16.6 | pipeline-0 (transaction protocol 2) |

| The link changed, s | On | Phase | Protection | Why |
|---|---|---|---|---|
| 5.93 | west/56 | FENCED | HOLDING | switchover by User:ANONYMOUS |
| 5.98 | east/8 | FOLLOWING | LEVEL | news of the writer |
| 7.44 | west/56 | REJOINING | LEVEL | the standby holds the final point |
| 7.55 | east/8 | PROMOTING | HOLDING | switchover by User:ANONYMOUS |
| 8.39 | east/8 | WRITING | HOLDING | the cuts are made and the old writer is fenced |
| 24.8 | west/56 | FOLLOWING | LEVEL | reconciled, with a usable point |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 390126 | 322 | 2,605 | 15,925 | 119,538 |
| A light producer's write | 37821827 | 27,263 | 182,452 | 306,184 | 419,430 |
| A probe | 2340864 | 668 | 6,193 | 17,826 | 105,382 |
| A write in a transaction | 58317 | 1,245 | 3,572 | 8,323 | 20,578 |
| A commit, protocol 1 | 7033 | 1,597 | 4,489 | 9,306 | 19,661 |
| A commit, protocol 2 | 7914 | 1,245 | 3,949 | 9,372 | 17,433 |
| A stock group's commit of offsets | 856758 | 219 | 569 | 2,621 | 12,321 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (48) | 2.31 | 29 | 13 | 1 | 10 | 44 | 61 / 103 / 30 | 0.10 | 53%, east/34 |
| east-controllers (3) | 0.06 | 3 | 6 | 0 | 2 | 79 | 0 / 0 / 0 | 0.00 | 12%, east-controllers/4 |
| load (41) | 4.47 | 56 | 11 | 0 | 4 | 23 | 73 / 41 / 0 | 0.05 | 48%, load/115 |
| west (48) | 2.45 | 31 | 14 | 1 | 7 | 46 | 66 / 97 / 47 | 0.06 | 52%, west/80 |
| west-controllers (3) | 0.08 | 4 | 5 | 0 | 10 | 81 | 0 / 0 / 0 | 0.00 | 28%, west-controllers/5 |
| witness (1) | 0.18 | 4 | 5 | 0 | 1 | 90 | 0 / 0 / 0 | 0.00 | 1%, witness/1 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `data-plane-kafk` 0.73, `C2 CompilerThre` 0.39, `ReplicaFetcherT` 0.27, `twinlog-worker-` 0.20, `twinlog-feed` 0.11 |
| east-controllers | `data-plane-kafk` 0.04, `C2 CompilerThre` 0.03, `kafka--raft-io` 0.02, `quorum-controll` 0.01, `kafka--raft-ou` 0.01 |
| load | `kafka-producer-` 3.10, `group` 0.29, `light-group` 0.23, `light-producer-` 0.23, `watcher-east` 0.18 |
| west | `data-plane-kafk` 0.84, `C2 CompilerThre` 0.46, `ReplicaFetcherT` 0.23, `twinlog-worker-` 0.18, `twinlog-feed` 0.06 |
| west-controllers | `C2 CompilerThre` 0.06, `data-plane-kafk` 0.06, `kafka--raft-io` 0.03, `quorum-controll` 0.01, `twinlog-worker-` 0.01 |
| witness | `server-dispatch` 0.17, `server-listener` 0.00 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 77 | 263 | 2.07 | 666 | 0.96 | 0.29 |
| east: FetchFollower | 612 | 0.89 | 0.31 | 41.8 | 0.52 | 0.19 |
| east: FetchConsumer | 606 | 1.17 | 0.10 | 178 | 0.79 | 0.40 |
| east: AddPartitionsToTxn | 33 | 2.03 | 0.40 | 12.2 | 0.96 | 0.18 |
| east: EndTxn | 1 | 4.36 | 2.12 | 316 | 1.20 | 0.26 |
| east: WriteTxnMarkers | 3 | 2.12 | 1.66 | 533 | 1.62 | 0.25 |
| east: OffsetCommit | 13 | 14.6 | 0.30 | 749 | 1.29 | 0.61 |
| east: Metadata | 3 | 148 | 5.24 | 0.09 | 0.90 | 0.12 |
| west: Produce | 179 | 245 | 75.2 | 317 | 0.95 | 0.69 |
| west: FetchFollower | 569 | 0.69 | 0.35 | 50.3 | 0.49 | 0.11 |
| west: FetchConsumer | 1026 | 10.2 | 0.71 | 199 | 0.53 | 0.58 |
| west: AddPartitionsToTxn | 81 | 0.60 | 0.15 | 7.44 | 0.36 | 0.04 |
| west: EndTxn | 6 | 0.73 | 0.72 | 81.8 | 0.48 | 0.06 |
| west: WriteTxnMarkers | 12 | 0.78 | 0.95 | 156 | 0.52 | 0.03 |
| west: OffsetCommit | 37 | 0.96 | 0.13 | 132 | 0.53 | 0.12 |
| west: Metadata | 2 | 155 | 2.30 | 0.00 | 0.58 | 0.20 |

## The link: Kill west/102 for 15000 ms

From 2027-01-10T15:17:05.954Z, for 125 s, with east writing. It carried 1,695 of 2000 MB/s.
A write's limit is stock Kafka's time and one round trip, of 60 ms.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| A broker of west has synced its logs | 0.06 | 64.7 | 64.7 | west/78: its host took 5%, its disk 3%, and it used 1.23 cores; its group's median 7%, 2% and 2.08 |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 498400 | 251 | 1,753 | 16,450 | 103,285 |
| A light producer's write | 44442190 | 19,268 | 154,141 | 240,124 | 329,253 |
| A probe | 2990448 | 436 | 3,359 | 15,008 | 81,789 |
| A write in a transaction | 76231 | 1,171 | 3,375 | 10,093 | 22,282 |
| A commit, protocol 1 | 9288 | 1,368 | 4,112 | 10,289 | 19,792 |
| A commit, protocol 2 | 10361 | 1,130 | 3,654 | 10,093 | 22,413 |
| A stock group's commit of offsets | 1225210 | 185 | 475 | 2,589 | 7,438 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (48) | 2.91 | 36 | 20 | 1 | 6 | 33 | 114 / 237 / 105 | 0.06 | 46%, east/34 |
| east-controllers (3) | 0.05 | 2 | 5 | 0 | 1 | 89 | 0 / 0 / 0 | 0.00 | 4%, east-controllers/4 |
| load (41) | 4.37 | 55 | 16 | 0 | 3 | 25 | 149 / 50 / 2 | 0.03 | 44%, load/115 |
| west (48) | 2.07 | 26 | 18 | 2 | 6 | 45 | 110 / 123 / 108 | 0.03 | 31%, west/66 |
| west-controllers (3) | 0.04 | 2 | 5 | 0 | 1 | 82 | 0 / 0 / 0 | 0.00 | 11%, west-controllers/7 |
| witness (1) | 0.22 | 5 | 7 | 0 | 7 | 80 | 0 / 0 / 0 | 0.00 | 7%, witness/1 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `data-plane-kafk` 1.55, `ReplicaFetcherT` 0.39, `twinlog-worker-` 0.29, `twinlog-stream-` 0.09, `C2 CompilerThre` 0.08 |
| east-controllers | `data-plane-kafk` 0.04, `kafka--raft-io` 0.02, `C2 CompilerThre` 0.01, `twinlog-worker-` 0.00, `kafka--raft-ou` 0.00 |
| load | `kafka-producer-` 2.47, `light-producer-` 0.39, `group` 0.37, `light-group` 0.32, `watcher-west` 0.30 |
| west | `data-plane-kafk` 0.85, `ReplicaFetcherT` 0.42, `twinlog-feed` 0.25, `twinlog-worker-` 0.13, `twinlog-receipt` 0.10 |
| west-controllers | `data-plane-kafk` 0.03, `kafka--raft-io` 0.01, `C2 CompilerThre` 0.01, `quorum-controll` 0.01, `twinlog-worker-` 0.00 |
| witness | `server-dispatch` 0.21, `server-listener` 0.00, `VM Periodic Tas` 0.00, `GC Thread` 0.00, `pool--thread` 0.00 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 438 | 23.9 | 3.42 | 508 | 0.70 | 0.25 |
| east: FetchFollower | 891 | 1.01 | 0.38 | 14.1 | 0.65 | 0.17 |
| east: FetchConsumer | 2041 | 0.97 | 0.08 | 124 | 0.75 | 0.38 |
| east: AddPartitionsToTxn | 159 | 1.12 | 0.13 | 7.82 | 0.62 | 0.11 |
| east: EndTxn | 4 | 1.54 | 0.84 | 230 | 1.00 | 0.23 |
| east: WriteTxnMarkers | 12 | 1.94 | 0.67 | 377 | 1.11 | 0.12 |
| east: OffsetCommit | 63 | 1.84 | 0.17 | 223 | 1.07 | 0.42 |
| west: Produce | 9 | 0.37 | 0.13 | 0.00 | 0.26 | 0.03 |
| west: FetchFollower | 1239 | 0.30 | 0.16 | 19.5 | 0.23 | 0.09 |
| west: FetchConsumer | 789 | 0.31 | 0.05 | 81.0 | 0.26 | 0.05 |
| west: Metadata | 3 | 0.42 | 4.26 | 0.00 | 0.24 | 0.07 |

## The link: The loss of east

From 2027-01-10T15:19:10.554Z, for 6.01 s, with east writing. It carried 0.00 of 2000 MB/s.
A write's limit is stock Kafka's time and one round trip, of 60 ms.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| A broker of west has synced its logs | 1.02 | 1.44 | 4.78 | west/85: its host took 0%, its disk 69%, and it used 1.07 cores; its group's median 2%, 3% and 0.95 |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 24018 | 5,276 | 7,864 | 11,731 | 27,394 |
| A light producer's write | 1931981 | 21,889 | 120,586 | 173,015 | 203,424 |
| A probe | 144000 | 6,619 | 10,224 | 20,185 | 35,652 |
| A write in a transaction | 90 | 8,716 | 10,420 | 13,959 | 13,959 |
| A commit, protocol 1 | 44 | 10,093 | 12,255 | 19,923 | 19,923 |
| A commit, protocol 2 | 42 | 9,699 | 11,928 | 13,763 | 13,763 |
| A stock group's commit of offsets | 1364 | 6,423 | 7,242 | 7,438 | 7,569 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (48) | 0.00 | 0 | 3 | 0 | 0 | 96 | 0 / 0 / 1 | 0.01 | 21%, east/24 |
| east-controllers (3) | 0.00 | 0 | 4 | 0 | 1 | 95 | 0 / 0 / 0 | 0.00 | 2%, east-controllers/2 |
| load (41) | 1.11 | 14 | 4 | 0 | 1 | 81 | 0 / 0 / 0 | 0.03 | 42%, load/115 |
| west (48) | 0.91 | 11 | 5 | 3 | 2 | 78 | 0 / 3 / 47 | 0.00 | 22%, west/74 |
| west-controllers (3) | 0.02 | 1 | 5 | 0 | 0 | 86 | 0 / 0 / 0 | 0.00 | 17%, west-controllers/7 |
| witness (1) | 0.08 | 2 | 3 | 0 | 0 | 95 | 0 / 0 / 0 | 0.00 | 0%, witness/1 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| load | `C2 CompilerThre` 0.44, `kafka-producer-` 0.26, `group` 0.18, `light-producer-` 0.12, `light-group` 0.12 |
| west | `data-plane-kafk` 0.17, `C2 CompilerThre` 0.15, `twinlog-dial` 0.14, `twinlog-worker-` 0.10, `twinlog-waiting` 0.03 |
| west-controllers | `data-plane-kafk` 0.02, `kafka--raft-io` 0.01, `C2 CompilerThre` 0.01, `twinlog-worker-` 0.00, `quorum-controll` 0.00 |
| witness | `server-dispatch` 0.08, `VM Periodic Tas` 0.00, `server-listener` 0.00, `G1 Service` 0.00, `C1 CompilerThre` 0.00 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| west: Produce | 12 | 114 | 0.23 | 6.95 | 0.72 | 0.20 |
| west: FetchFollower | 109 | 0.28 | 0.12 | 333 | 0.17 | 0.05 |
| west: FetchConsumer | 174 | 0.18 | 0.02 | 419 | 0.17 | 0.05 |
| west: Metadata | 7 | 2,099 | 1.19 | 0.12 | 0.25 | 0.05 |

## The link: The failover-late to west

From 2027-01-10T15:19:16.560Z, for 170 s, with west writing. It carried 1,834 of 2000 MB/s.
**It took 112 s, against a limit of 3.47 s:** 1 x 60 ms between the sites, and a steady write's p99. Machines are shown until 90% of each kind of client were across, at 6.50 s.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| west begins `seal` |  |  | 0.32 | west/56 |
| west begins `lease_wait` |  |  | 0.32 | west/56 |
| west begins `settle` |  |  | 0.33 | west/56 |
| west begins `cut` |  |  | 0.34 | west/56 |
| A broker of west has synced its logs | 0.78 | 0.86 | 1.08 | west/102: its host took 6%, its disk 6%, and it used 3.08 cores; its group's median 3%, 0% and 1.38 |
| west begins `sync` |  |  | 1.02 | west/56 |
| east begins `raise_epochs` |  |  | 39.1 | east/8 |
| east begins `retire_transactions` |  |  | 39.9 | east/8 |
| east begins `topics` |  |  | 42.3 | east/8 |
| east begins `partitions` |  |  | 42.8 | east/8 |
| east begins `groups` |  |  | 66.4 | east/8 |
| east begins `usable_point` |  |  | 66.5 | east/8 |
| A partition acknowledges a write | 1.75 | 3.54 | 28.8 | drill-plain-180-38 from probe-16 |
| A group reads | 1.82 | 2.52 | 112 | light-group-1036 |
| A transactional producer is across | 4.29 | 6.50 | 16.4 | transactor-118 (transaction protocol 2) |

| The link changed, s | On | Phase | Protection | Why |
|---|---|---|---|---|
| 0.17 | west/56 | FOLLOWING | LEVEL | a failover is being decided, so the writer gets no lease for now |
| 0.41 | west/56 | PROMOTING | DEGRADED | failover by User:ANONYMOUS |
| 1.25 | west/56 | WRITING | DEGRADED | the cuts are made and the old writer is fenced |
| 19.3 | east/8 | DEPOSED | HOLDING | the other cluster has sealed generation 3 |
| 39.1 | east/8 | REJOINING | DEGRADED | rejoin by User:ANONYMOUS |
| 39.2 | west/56 | WRITING | DEGRADED | others can grant the leases |
| 39.4 | west/56 | WRITING | DEGRADED | a failover would outlast its own last lease |
| 39.8 | east/8 | REJOINING | DEGRADED | news of the writer |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 681932 | 434 | 3,899 | 22,544 | 55,312 |
| A light producer's write | 38422491 | 14,352 | 74,449 | 138,412 | 197,132 |
| A probe | 4091136 | 778 | 10,158 | 27,787 | 67,633 |
| A write in a transaction | 123655 | 930 | 2,785 | 6,095 | 17,695 |
| A commit, protocol 1 | 15052 | 1,057 | 3,064 | 7,012 | 17,695 |
| A commit, protocol 2 | 16735 | 827 | 2,687 | 6,423 | 16,646 |
| A stock group's commit of offsets | 1520377 | 172 | 360 | 700 | 3,883 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (48) | 0.00 | 0 | 6 | 0 | 0 | 94 | 0 / 0 / 7 | 0.00 | 7%, east/27 |
| east-controllers (3) | 0.00 | 0 | 15 | 0 | 1 | 82 | 0 / 0 / 0 | 0.00 | 2%, east-controllers/4 |
| load (41) | 4.71 | 59 | 13 | 0 | 3 | 23 | 120 / 70 / 0 | 0.06 | 41%, load/115 |
| west (48) | 3.21 | 40 | 18 | 1 | 5 | 36 | 137 / 214 / 29 | 0.07 | 49%, west/89 |
| west-controllers (3) | 0.07 | 4 | 7 | 0 | 9 | 70 | 0 / 0 / 0 | 0.00 | 18%, west-controllers/7 |
| witness (1) | 0.11 | 3 | 4 | 0 | 0 | 93 | 0 / 0 / 0 | 0.00 | 0%, witness/1 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `C2 CompilerThre` 0.47, `java` 0.35, `C1 CompilerThre` 0.14 |
| east-controllers | `java` 0.09, `C1 CompilerThre` 0.02, `C2 CompilerThre` 0.01 |
| load | `kafka-producer-` 2.89, `light-producer-` 0.37, `C2 CompilerThre` 0.37, `light-group` 0.30, `watcher-west` 0.25 |
| west | `data-plane-kafk` 1.16, `C2 CompilerThre` 0.69, `ReplicaFetcherT` 0.29, `twinlog-worker-` 0.16, `twinlog-dial` 0.13 |
| west-controllers | `data-plane-kafk` 0.09, `kafka--raft-io` 0.05, `C2 CompilerThre` 0.02, `quorum-controll` 0.01, `kafka--raft-ou` 0.01 |
| witness | `server-dispatch` 0.11, `VM Periodic Tas` 0.00, `Monitor Deflati` 0.00, `C1 CompilerThre` 0.00 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| west: Produce | 285 | 86.4 | 1.92 | 493 | 1.91 | 0.70 |
| west: FetchFollower | 445 | 2.64 | 1.24 | 37.8 | 1.08 | 0.49 |
| west: FetchConsumer | 864 | 2.89 | 0.17 | 135 | 1.33 | 0.40 |
| west: AddPartitionsToTxn | 65 | 3.14 | 1.00 | 24.4 | 1.09 | 0.23 |
| west: EndTxn | 3 | 4.82 | 72.7 | 96.1 | 1.75 | 0.64 |
| west: WriteTxnMarkers | 10 | 6.28 | 1.91 | 173 | 1.73 | 0.31 |
| west: OffsetCommit | 55 | 3.56 | 0.24 | 109 | 1.67 | 0.64 |
| west: Metadata | 8 | 385 | 5.05 | 4.13 | 1.89 | 0.83 |
