# The drill's tables at full size

As `twinlog drill check` printed them for [that run](full-size-0.6.md), with host names shortened. Its limits use the link's own p99, which gray brokers raised to 8 s.

## Steady running

From 2027-01-10T08:11:05Z, for 180 s, with east writing. It carried 1,813 of 2000 MB/s.
A write's limit is stock Kafka's time and one round trip, of 60 ms.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| A broker of east has synced its logs | 94.3 | 98.4 | 99.6 | east/10: its host took 7%, its disk 4%, and it used 3.04 cores; its group's median 1%, 2% and 3.24 |

| The link changed, s | On | Phase | Protection | Why |
|---|---|---|---|---|
| 6.33 | west/55 | FOLLOWING | LEVEL | it has all that the writer acknowledged |
| 93.0 | east/35 | WRITING | DEGRADED | drill-plain-135-29 waited 10966 ms for the standby's broker at its address, whose copy stood still for 10000 ms (last heard 26 ms ago) |
| 93.1 | west/55 | FOLLOWING | DEGRADED | news of the writer |
| 115 | east/7 | WRITING | RETURNING | the standby keeps up |
| 115 | west/55 | FOLLOWING | DEGRADED | news of the writer |
| 115 | east/7 | WRITING | HOLDING | every broker holds its answers |
| 116 | west/55 | FOLLOWING | LEVELLING | the writer holds its answers |
| 139 | west/55 | FOLLOWING | LEVEL | it has all that the writer acknowledged |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 721308 | 200 | 614 | 8,192 | 46,399 |
| A light producer's write | 71356594 | 889 | 118,489 | 213,910 | 385,876 |
| A probe | 3608784 | 303 | 864 | 8,389 | 51,380 |
| A write in a transaction | 126871 | 979 | 3,310 | 5,767 | 14,483 |
| A commit, protocol 1 | 15754 | 1,065 | 3,391 | 6,291 | 14,221 |
| A commit, protocol 2 | 17056 | 840 | 3,195 | 5,997 | 12,845 |
| A stock group's commit of offsets | 1809701 | 182 | 391 | 1,729 | 6,914 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (48) | 3.18 | 40 | 21 | 2 | 2 | 34 | 119 / 239 / 115 | 0.04 | 23%, east/16 |
| east-controllers (3) | 0.05 | 2 | 3 | 0 | 1 | 94 | 0 / 0 / 0 | 0.00 | 1%, east-controllers/2 |
| load (41) | 2.55 | 32 | 21 | 0 | 2 | 43 | 160 / 46 / 0 | 0.01 | 21%, load/108 |
| west (48) | 2.50 | 31 | 21 | 3 | 2 | 41 | 117 / 117 / 114 | 0.02 | 59%, west/98 |
| west-controllers (3) | 0.04 | 2 | 4 | 0 | 0 | 91 | 0 / 0 / 0 | 0.00 | 3%, west-controllers/6 |
| witness (1) | 0.23 | 23 | 21 | 0 | 1 | 54 | 0 / 0 / 0 | 0.00 | 1%, witness/0 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `data-plane-kafk` 1.73, `ReplicaFetcherT` 0.51, `twinlog-worker-` 0.27, `C2 CompilerThre` 0.14, `twinlog-stream-` 0.09 |
| east-controllers | `data-plane-kafk` 0.05, `C2 CompilerThre` 0.02, `kafka--raft-io` 0.02, `twinlog-worker-` 0.01, `quorum-controll` 0.00 |
| load | `group` 0.48, `light-producer-` 0.47, `watcher-west` 0.40, `watcher-east` 0.38, `light-group` 0.38 |
| west | `data-plane-kafk` 0.99, `ReplicaFetcherT` 0.67, `twinlog-feed` 0.34, `twinlog-worker-` 0.13, `C2 CompilerThre` 0.12 |
| west-controllers | `data-plane-kafk` 0.03, `C2 CompilerThre` 0.02, `kafka--raft-io` 0.02, `quorum-controll` 0.00, `kafka--raft-ou` 0.00 |
| witness | `server-dispatch` 0.23, `server-listener` 0.00, `VM Thread` 0.00, `VM Periodic Tas` 0.00, `pool--thread` 0.00 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 660 | 11.4 | 0.93 | 307 | 0.51 | 0.20 |
| east: FetchFollower | 1085 | 0.87 | 0.24 | 6.72 | 0.52 | 0.18 |
| east: FetchConsumer | 2398 | 0.88 | 0.05 | 98.0 | 0.56 | 0.21 |
| east: AddPartitionsToTxn | 256 | 0.85 | 0.06 | 5.49 | 0.45 | 0.10 |
| east: EndTxn | 4 | 1.32 | 0.57 | 228 | 0.69 | 0.16 |
| east: WriteTxnMarkers | 14 | 1.42 | 0.48 | 255 | 0.71 | 0.10 |
| east: OffsetCommit | 57 | 1.24 | 0.10 | 186 | 0.69 | 0.19 |
| west: Produce | 10 | 0.57 | 0.97 | 0.00 | 0.40 | 0.04 |
| west: FetchFollower | 1487 | 0.33 | 0.14 | 10.7 | 0.25 | 0.11 |
| west: FetchConsumer | 945 | 0.37 | 0.05 | 73.4 | 0.30 | 0.05 |

## The switchover to west

From 2027-01-10T08:14:05.328Z, for 35.3 s, with west writing. It carried 1,866 of 2000 MB/s.
**It took 22.0 s, against a limit of 8.37 s:** 3 x 60 ms between the sites, and a steady write's p99. Machines are shown until 90% of each kind of client were across, at 10.0 s.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| east begins `fence` |  |  | 4.09 | east/7 |
| east begins `final_point` |  |  | 4.16 | east/7 |
| east begins `catch_up` |  |  | 4.51 | east/7 |
| west begins `settle` |  |  | 4.90 | west/55 |
| west begins `cut` |  |  | 4.91 | west/55 |
| east begins `raise_epochs` |  |  | 5.72 | east/7 |
| east begins `retire_transactions` |  |  | 5.89 | east/7 |
| east begins `topics` |  |  | 7.87 | east/7 |
| east begins `partitions` |  |  | 8.34 | east/7 |
| east begins `groups` |  |  | 8.66 | east/7 |
| east begins `usable_point` |  |  | 8.83 | east/7 |
| A broker of east, from its own turn: `raised` | 0.74 | 0.78 | 1.45 | east/45: its host took 18%, its disk 1%, and it used 3.43 cores; its group's median 1%, 1% and 3.18 |
| A broker of east, from its own turn: `aligned` | 0.93 | 1.13 | 1.77 | east/45: its host took 18%, its disk 1%, and it used 3.43 cores; its group's median 1%, 1% and 3.18 |
| A broker of east, from its own turn: `shadows_aligned` | 1.03 | 1.11 | 1.98 | east/37: its host took 1%, its disk 1%, and it used 3.68 cores; its group's median 1%, 1% and 3.18 |
| A broker of east, from its own turn: `shadows_renewed` | 1.55 | 2.15 | 3.43 | east/45: its host took 18%, its disk 1%, and it used 3.43 cores; its group's median 1%, 1% and 3.18 |
| A partition acknowledges a write | 6.48 | 7.05 | 14.7 | drill-ledger-15-3 from probe-15 |
| A group reads | 6.64 | 7.23 | 9.53 | light-group-2282 |
| A transactional producer is across | 7.45 | 10.0 | 22.0 | transactor-395 (transaction protocol 1) |

| The link changed, s | On | Phase | Protection | Why |
|---|---|---|---|---|
| 4.11 | east/7 | FENCED | HOLDING | switchover by User:ANONYMOUS |
| 4.16 | west/55 | FOLLOWING | LEVEL | news of the writer |
| 4.87 | east/7 | REJOINING | LEVEL | the standby holds the final point |
| 4.95 | west/55 | PROMOTING | HOLDING | switchover by User:ANONYMOUS |
| 5.56 | west/55 | WRITING | HOLDING | the cuts are made and the old writer is fenced |
| 27.7 | east/7 | FOLLOWING | LEVEL | reconciled, with a usable point |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 141086 | 270 | 1,417 | 7,209 | 60,817 |
| A light producer's write | 13881687 | 2,982 | 132,121 | 241,172 | 299,893 |
| A probe | 845520 | 383 | 2,703 | 14,352 | 61,604 |
| A write in a transaction | 20489 | 1,114 | 4,555 | 7,340 | 12,911 |
| A commit, protocol 1 | 2528 | 1,368 | 4,784 | 7,963 | 14,942 |
| A commit, protocol 2 | 2692 | 1,163 | 4,784 | 8,126 | 15,204 |
| A stock group's commit of offsets | 339195 | 210 | 487 | 1,491 | 7,242 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (48) | 3.90 | 49 | 16 | 1 | 1 | 33 | 81 / 125 / 71 | 0.02 | 29%, east/45 |
| east-controllers (3) | 0.14 | 7 | 4 | 0 | 0 | 89 | 0 / 0 / 0 | 0.00 | 4%, east-controllers/2 |
| load (41) | 3.83 | 48 | 16 | 0 | 3 | 32 | 113 / 39 / 0 | 0.04 | 8%, load/110 |
| west (48) | 3.40 | 43 | 17 | 1 | 1 | 36 | 88 / 137 / 48 | 0.10 | 51%, west/98 |
| west-controllers (3) | 0.04 | 2 | 4 | 0 | 0 | 94 | 0 / 0 / 0 | 0.00 | 0%, west-controllers/6 |
| witness (1) | 0.26 | 26 | 23 | 0 | 2 | 49 | 0 / 0 / 0 | 0.00 | 2%, witness/0 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `C2 CompilerThre` 1.40, `data-plane-kafk` 1.13, `ReplicaFetcherT` 0.36, `twinlog-worker-` 0.21, `C1 CompilerThre` 0.12 |
| east-controllers | `C2 CompilerThre` 0.10, `data-plane-kafk` 0.05, `kafka--raft-io` 0.03, `quorum-controll` 0.03, `kafka--metadat` 0.01 |
| load | `kafka-producer-` 1.31, `C2 CompilerThre` 0.60, `group` 0.39, `light-producer-` 0.38, `light-group` 0.30 |
| west | `data-plane-kafk` 1.18, `C2 CompilerThre` 0.91, `ReplicaFetcherT` 0.35, `twinlog-worker-` 0.22, `twinlog-feed` 0.12 |
| west-controllers | `data-plane-kafk` 0.04, `kafka--raft-io` 0.02, `C2 CompilerThre` 0.02, `quorum-controll` 0.01, `twinlog-worker-` 0.00 |
| witness | `server-dispatch` 0.25, `server-listener` 0.00, `VM Periodic Tas` 0.00, `VM Thread` 0.00, `pool--thread` 0.00 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 407 | 83.4 | 0.55 | 171 | 0.64 | 0.24 |
| east: FetchFollower | 937 | 0.91 | 0.37 | 19.8 | 0.59 | 0.13 |
| east: FetchConsumer | 1516 | 7.56 | 0.36 | 112 | 0.54 | 0.14 |
| east: AddPartitionsToTxn | 84 | 0.64 | 0.07 | 6.86 | 0.37 | 0.06 |
| east: EndTxn | 5 | 0.60 | 0.32 | 103 | 0.39 | 0.06 |
| east: WriteTxnMarkers | 10 | 0.78 | 0.47 | 162 | 0.57 | 0.06 |
| east: OffsetCommit | 37 | 0.67 | 0.09 | 102 | 0.43 | 0.09 |
| east: Metadata | 4 | 23.4 | 2.21 | 0.00 | 0.81 | 0.26 |
| west: Produce | 122 | 102 | 4.56 | 530 | 1.79 | 0.52 |
| west: FetchFollower | 1102 | 1.43 | 0.30 | 13.9 | 0.60 | 0.20 |
| west: FetchConsumer | 968 | 2.77 | 0.15 | 112 | 0.95 | 0.29 |
| west: AddPartitionsToTxn | 50 | 4.20 | 1.41 | 14.8 | 1.73 | 0.37 |
| west: EndTxn | 1 | 10.2 | 9.20 | 402 | 1.94 | 0.38 |
| west: WriteTxnMarkers | 3 | 5.66 | 4.67 | 443 | 2.94 | 0.52 |
| west: OffsetCommit | 15 | 6.52 | 1.29 | 337 | 2.07 | 0.36 |

## The switchover to east

From 2027-01-10T08:14:40.598Z, for 33.3 s, with east writing. It carried 1,988 of 2000 MB/s.
**It took 40.0 s, against a limit of 8.37 s:** 3 x 60 ms between the sites, and a steady write's p99. Machines are shown until 90% of each kind of client were across, at 6.75 s.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| west begins `fence` |  |  | 2.67 | west/55 |
| west begins `final_point` |  |  | 2.73 | west/55 |
| west begins `catch_up` |  |  | 3.07 | west/55 |
| east begins `settle` |  |  | 3.35 | east/7 |
| east begins `cut` |  |  | 3.37 | east/7 |
| west begins `raise_epochs` |  |  | 4.13 | west/55 |
| west begins `retire_transactions` |  |  | 4.41 | west/55 |
| west begins `topics` |  |  | 4.92 | west/55 |
| west begins `partitions` |  |  | 5.35 | west/55 |
| west begins `groups` |  |  | 5.59 | west/55 |
| west begins `usable_point` |  |  | 5.63 | west/55 |
| A broker of west, from its own turn: `raised` | 0.74 | 0.78 | 1.02 | west/98: its host took 46%, its disk 2%, and it used 2.70 cores; its group's median 1%, 1% and 2.87 |
| A broker of west, from its own turn: `aligned` | 0.85 | 0.91 | 1.17 | west/98: its host took 46%, its disk 2%, and it used 2.70 cores; its group's median 1%, 1% and 2.87 |
| A broker of west, from its own turn: `shadows_aligned` | 1.51 | 1.52 | 1.54 | west/98: its host took 46%, its disk 2%, and it used 2.70 cores; its group's median 1%, 1% and 2.87 |
| A broker of west, from its own turn: `shadows_renewed` | 1.80 | 1.96 | 2.04 | west/98: its host took 46%, its disk 2%, and it used 2.70 cores; its group's median 1%, 1% and 2.87 |
| A partition acknowledges a write | 4.60 | 4.99 | 12.3 | drill-ledger-15-3 from probe-15 |
| A group reads | 5.32 | 5.97 | 40.0 | light-group-324 |
| A transactional producer is across | 5.01 | 6.75 | 10.7 | transactor-78 (transaction protocol 2) |

| The link changed, s | On | Phase | Protection | Why |
|---|---|---|---|---|
| 2.69 | west/55 | FENCED | HOLDING | switchover by User:ANONYMOUS |
| 2.76 | east/7 | FOLLOWING | LEVEL | news of the writer |
| 3.30 | west/55 | REJOINING | LEVEL | the standby holds the final point |
| 3.41 | east/7 | PROMOTING | HOLDING | switchover by User:ANONYMOUS |
| 3.57 | east/7 | WRITING | HOLDING | the cuts are made and the old writer is fenced |
| 17.5 | west/55 | FOLLOWING | LEVEL | reconciled, with a usable point |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 133002 | 251 | 1,163 | 4,293 | 59,245 |
| A light producer's write | 12950055 | 1,434 | 107,479 | 230,687 | 265,290 |
| A probe | 798480 | 358 | 1,745 | 9,306 | 38,273 |
| A write in a transaction | 21840 | 1,270 | 3,703 | 5,439 | 9,110 |
| A commit, protocol 1 | 2785 | 1,458 | 3,473 | 5,669 | 8,978 |
| A commit, protocol 2 | 2917 | 1,196 | 3,572 | 5,603 | 7,569 |
| A stock group's commit of offsets | 326879 | 208 | 516 | 1,245 | 3,031 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (48) | 3.31 | 42 | 18 | 1 | 1 | 38 | 100 / 141 / 54 | 0.10 | 16%, east/12 |
| east-controllers (3) | 0.03 | 2 | 4 | 0 | 0 | 92 | 0 / 0 / 0 | 0.00 | 2%, east-controllers/3 |
| load (41) | 3.75 | 47 | 16 | 0 | 2 | 35 | 119 / 45 / 0 | 0.03 | 54%, load/140 |
| west (48) | 3.61 | 45 | 16 | 1 | 1 | 36 | 87 / 135 / 69 | 0.02 | 31%, west/98 |
| west-controllers (3) | 0.25 | 12 | 4 | 0 | 0 | 83 | 0 / 0 / 1 | 0.00 | 5%, west-controllers/4 |
| witness (1) | 0.21 | 21 | 21 | 0 | 0 | 58 | 0 / 0 / 0 | 0.01 | 0%, witness/0 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `data-plane-kafk` 1.06, `C2 CompilerThre` 0.76, `ReplicaFetcherT` 0.49, `twinlog-worker-` 0.20, `twinlog-feed` 0.14 |
| east-controllers | `data-plane-kafk` 0.05, `kafka--raft-io` 0.02, `quorum-controll` 0.01, `C2 CompilerThre` 0.00, `kafka--raft-ou` 0.00 |
| load | `kafka-producer-` 1.53, `light-producer-` 0.41, `group` 0.41, `light-group` 0.35, `watcher-east` 0.29 |
| west | `C2 CompilerThre` 1.23, `data-plane-kafk` 1.07, `ReplicaFetcherT` 0.32, `twinlog-worker-` 0.21, `C1 CompilerThre` 0.09 |
| west-controllers | `C2 CompilerThre` 0.13, `data-plane-kafk` 0.05, `quorum-controll` 0.04, `kafka--raft-io` 0.03, `kafka--snapsho` 0.02 |
| witness | `server-dispatch` 0.21, `VM Periodic Tas` 0.00, `VM Thread` 0.00, `server-listener` 0.00 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 134 | 140 | 2.00 | 467 | 0.95 | 0.36 |
| east: FetchFollower | 1051 | 0.80 | 0.23 | 15.7 | 0.49 | 0.20 |
| east: FetchConsumer | 934 | 1.29 | 0.08 | 118 | 0.59 | 0.26 |
| east: AddPartitionsToTxn | 76 | 1.64 | 0.16 | 8.75 | 0.66 | 0.22 |
| east: EndTxn | 2 | 2.68 | 1.05 | 278 | 1.06 | 0.22 |
| east: WriteTxnMarkers | 4 | 2.80 | 0.98 | 498 | 1.22 | 0.27 |
| east: OffsetCommit | 9 | 2.28 | 0.17 | 352 | 0.98 | 0.22 |
| east: Metadata | 4 | 22.6 | 5.25 | 3.94 | 0.76 | 0.12 |
| west: Produce | 382 | 70.4 | 0.72 | 180 | 0.80 | 0.26 |
| west: FetchFollower | 843 | 1.04 | 0.36 | 21.3 | 0.68 | 0.18 |
| west: FetchConsumer | 1397 | 6.00 | 0.34 | 110 | 0.65 | 0.23 |
| west: AddPartitionsToTxn | 99 | 0.90 | 0.15 | 6.62 | 0.52 | 0.09 |
| west: EndTxn | 5 | 0.76 | 0.59 | 87.1 | 0.47 | 0.07 |
| west: WriteTxnMarkers | 10 | 1.66 | 1.14 | 148 | 0.84 | 0.07 |
| west: OffsetCommit | 34 | 1.00 | 0.14 | 110 | 0.60 | 0.11 |
| west: Metadata | 3 | 10.3 | 1.62 | 0.00 | 0.73 | 0.31 |

## Kill west/102 for 15000 ms

From 2027-01-10T08:15:13.849Z, for 58.7 s, with east writing. It carried 2,097 of 2000 MB/s.
A write's limit is stock Kafka's time and one round trip, of 60 ms.

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 234687 | 217 | 494 | 8,028 | 41,943 |
| A light producer's write | 21957634 | 606 | 11,272 | 197,132 | 231,735 |
| A probe | 1407216 | 285 | 807 | 8,454 | 28,836 |
| A write in a transaction | 43995 | 918 | 2,966 | 8,716 | 18,350 |
| A commit, protocol 1 | 5318 | 930 | 2,949 | 7,340 | 17,170 |
| A commit, protocol 2 | 5882 | 766 | 2,834 | 7,307 | 16,122 |
| A stock group's commit of offsets | 638986 | 195 | 350 | 1,368 | 4,686 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (48) | 3.12 | 39 | 23 | 1 | 1 | 35 | 136 / 265 / 129 | 0.03 | 14%, east/15 |
| east-controllers (3) | 0.04 | 2 | 4 | 0 | 0 | 94 | 0 / 0 / 2 | 0.00 | 0%, east-controllers/2 |
| load (41) | 2.74 | 34 | 22 | 0 | 1 | 41 | 182 / 53 / 2 | 0.00 | 37%, load/140 |
| west (48) | 2.70 | 34 | 22 | 3 | 1 | 37 | 133 / 134 / 131 | 0.02 | 42%, west/98 |
| west-controllers (3) | 0.06 | 3 | 4 | 0 | 0 | 93 | 0 / 0 / 0 | 0.00 | 0%, west-controllers/6 |
| witness (1) | 0.23 | 23 | 23 | 0 | 2 | 52 | 0 / 0 / 0 | 0.00 | 2%, witness/0 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `data-plane-kafk` 1.83, `ReplicaFetcherT` 0.44, `twinlog-worker-` 0.30, `kafka-scheduler` 0.11, `C2 CompilerThre` 0.10 |
| east-controllers | `data-plane-kafk` 0.05, `C2 CompilerThre` 0.02, `kafka--raft-io` 0.02, `twinlog-worker-` 0.01, `quorum-controll` 0.00 |
| load | `light-producer-` 0.52, `group` 0.51, `watcher-west` 0.44, `light-group` 0.44, `watcher-east` 0.42 |
| west | `data-plane-kafk` 1.09, `ReplicaFetcherT` 0.59, `twinlog-feed` 0.30, `C2 CompilerThre` 0.21, `twinlog-worker-` 0.18 |
| west-controllers | `data-plane-kafk` 0.05, `C2 CompilerThre` 0.03, `kafka--raft-io` 0.02, `quorum-controll` 0.01, `kafka--raft-ou` 0.00 |
| witness | `server-dispatch` 0.23, `server-listener` 0.00, `VM Periodic Tas` 0.00, `VM Thread` 0.00, `C1 CompilerThre` 0.00 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 771 | 2.86 | 0.62 | 274 | 0.48 | 0.17 |
| east: FetchFollower | 1032 | 0.73 | 0.26 | 3.32 | 0.47 | 0.19 |
| east: FetchConsumer | 2573 | 0.66 | 0.05 | 80.9 | 0.50 | 0.25 |
| east: AddPartitionsToTxn | 210 | 0.76 | 0.06 | 7.01 | 0.44 | 0.10 |
| east: EndTxn | 5 | 0.90 | 0.30 | 218 | 0.68 | 0.14 |
| east: WriteTxnMarkers | 15 | 0.98 | 0.36 | 237 | 0.65 | 0.09 |
| east: OffsetCommit | 60 | 0.87 | 0.08 | 187 | 0.67 | 0.16 |
| west: Produce | 10 | 0.44 | 0.19 | 0.00 | 0.30 | 0.03 |
| west: FetchFollower | 1652 | 0.34 | 0.16 | 8.55 | 0.26 | 0.13 |
| west: FetchConsumer | 1063 | 0.35 | 0.06 | 61.6 | 0.29 | 0.11 |

## The loss of east

From 2027-01-10T08:16:12.518Z, for 6.34 s, with east writing. It carried 1.69 of 2000 MB/s.
A write's limit is stock Kafka's time and one round trip, of 60 ms.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| A broker of west has synced its logs | 0.99 | 1.48 | 1.85 | west/98: its host took 42%, its disk 9%, and it used 1.82 cores; its group's median 0%, 7% and 1.17 |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 25347 | 4,719 | 7,242 | 9,830 | 35,914 |
| A light producer's write | 2299447 | 8,716 | 13,107 | 154,141 | 171,966 |
| A probe | 152784 | 5,407 | 8,028 | 11,993 | 20,316 |
| A write in a transaction | 90 | 8,323 | 11,862 | 14,680 | 14,680 |
| A commit, protocol 1 | 38 | 9,830 | 12,911 | 15,991 | 15,991 |
| A commit, protocol 2 | 38 | 9,961 | 14,287 | 17,826 | 17,826 |
| A stock group's commit of offsets | 2691 | 5,865 | 7,340 | 7,471 | 7,471 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (48) | 0.00 | 0 | 3 | 0 | 0 | 97 | 0 / 0 / 1 | 0.01 | 9%, east/15 |
| east-controllers (3) | 0.00 | 0 | 3 | 0 | 0 | 97 | 0 / 0 / 0 | 0.00 | 0%, east-controllers/3 |
| load (41) | 1.25 | 15 | 4 | 0 | 0 | 80 | 0 / 0 / 0 | 0.03 | 39%, load/140 |
| west (48) | 0.91 | 11 | 4 | 2 | 0 | 82 | 0 / 8 / 44 | 0.00 | 35%, west/98 |
| west-controllers (3) | 0.05 | 3 | 3 | 0 | 1 | 93 | 0 / 0 / 0 | 0.00 | 1%, west-controllers/4 |
| witness (1) | 0.09 | 9 | 11 | 0 | 0 | 80 | 0 / 0 / 0 | 0.00 | 0%, witness/0 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| load | `kafka-producer-` 0.30, `C2 CompilerThre` 0.28, `light-producer-` 0.21, `light-group` 0.15, `watcher-west` 0.08 |
| west | `C2 CompilerThre` 0.26, `twinlog-dial` 0.14, `data-plane-kafk` 0.13, `twinlog-worker-` 0.11, `C1 CompilerThre` 0.03 |
| west-controllers | `C2 CompilerThre` 0.06, `data-plane-kafk` 0.04, `kafka--raft-io` 0.02, `quorum-controll` 0.01, `kafka--metadat` 0.00 |
| witness | `server-dispatch` 0.09, `VM Periodic Tas` 0.00, `server-listener` 0.00 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| west: Produce | 16 | 130 | 0.43 | 18.7 | 1.06 | 0.14 |
| west: FetchFollower | 117 | 0.37 | 0.12 | 264 | 0.14 | 0.05 |
| west: FetchConsumer | 203 | 0.42 | 0.02 | 394 | 0.12 | 0.04 |
| west: AddPartitionsToTxn | 1 | 11.7 | 0.81 | 3.31 | 2.00 | 0.37 |
| west: Metadata | 6 | 2,128 | 0.75 | 0.01 | 0.19 | 0.05 |

## The failover-late to west

From 2027-01-10T08:16:18.857Z, for 38.3 s, with west writing. It carried 2,239 of 2000 MB/s.
**It took 18.2 s, against a limit of 8.25 s:** 1 x 60 ms between the sites, and a steady write's p99. Machines are shown until 90% of each kind of client were across, at 8.19 s.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| west begins `seal` |  |  | 0.24 | west/55 |
| west begins `lease_wait` |  |  | 0.25 | west/55 |
| west begins `settle` |  |  | 0.26 | west/55 |
| west begins `cut` |  |  | 0.26 | west/55 |
| A broker of west has synced its logs | 0.71 | 0.74 | 0.82 | west/93: its host took 0%, its disk 9%, and it used 1.06 cores; its group's median 0%, 0% and 1.51 |
| west begins `sync` |  |  | 0.71 | west/55 |
| A partition acknowledges a write | 1.40 | 1.96 | 9.56 | drill-plain-232-40 from probe-27 |
| A group reads | 1.62 | 2.37 | 18.2 | light-group-324 |
| A transactional producer is across | 4.44 | 8.19 | 12.8 | transactor-455 (transaction protocol 1) |

| The link changed, s | On | Phase | Protection | Why |
|---|---|---|---|---|
| 0.13 | west/55 | FOLLOWING | LEVEL | a failover is being decided, so the writer gets no lease for now |
| 0.29 | west/55 | PROMOTING | DEGRADED | failover by User:ANONYMOUS |
| 0.97 | west/55 | WRITING | DEGRADED | the cuts are made and the old writer is fenced |
| 19.2 | east/7 | DEPOSED | HOLDING | the other cluster has sealed generation 3 |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 153004 | 115 | 672 | 4,882 | 29,622 |
| A light producer's write | 13670684 | 1,065 | 13,173 | 129,499 | 166,724 |
| A probe | 917808 | 206 | 1,139 | 4,653 | 13,763 |
| A write in a transaction | 32238 | 725 | 1,688 | 3,703 | 14,877 |
| A commit, protocol 1 | 4014 | 680 | 1,827 | 3,899 | 11,338 |
| A commit, protocol 2 | 4047 | 668 | 1,901 | 4,784 | 14,418 |
| A stock group's commit of offsets | 418837 | 95.2 | 279 | 2,884 | 11,862 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (48) | 0.84 | 10 | 5 | 0 | 0 | 84 | 0 / 0 / 0 | 0.00 | 6%, east/15 |
| east-controllers (3) | 0.33 | 16 | 17 | 1 | 0 | 66 | 0 / 0 / 0 | 0.00 | 0%, east-controllers/2 |
| load (41) | 4.53 | 57 | 17 | 0 | 2 | 22 | 162 / 66 / 13 | 0.03 | 29%, load/140 |
| west (48) | 3.49 | 44 | 21 | 1 | 1 | 33 | 155 / 258 / 45 | 0.07 | 34%, west/98 |
| west-controllers (3) | 0.14 | 7 | 4 | 0 | 0 | 89 | 0 / 0 / 0 | 0.00 | 2%, west-controllers/4 |
| witness (1) | 0.13 | 13 | 15 | 0 | 0 | 72 | 0 / 0 / 0 | 0.00 | 0%, witness/0 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `C2 CompilerThre` 1.73, `java` 0.71, `C1 CompilerThre` 0.25, `G1 Conc` 0.00, `VM Thread` 0.00 |
| east-controllers | `java` 0.46, `C2 CompilerThre` 0.44, `C1 CompilerThre` 0.17, `GC Thread` 0.00 |
| load | `kafka-producer-` 2.34, `light-producer-` 0.50, `light-group` 0.39, `group` 0.37, `watcher-west` 0.32 |
| west | `data-plane-kafk` 1.35, `C2 CompilerThre` 0.88, `ReplicaFetcherT` 0.40, `twinlog-worker-` 0.16, `twinlog-dial` 0.11 |
| west-controllers | `data-plane-kafk` 0.10, `C2 CompilerThre` 0.06, `kafka--raft-io` 0.05, `quorum-controll` 0.01, `kafka--raft-ou` 0.01 |
| witness | `server-dispatch` 0.12, `pool--thread` 0.00, `server-listener` 0.00 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| west: Produce | 351 | 54.4 | 1.91 | 477 | 1.44 | 0.39 |
| west: FetchFollower | 531 | 2.18 | 1.18 | 14.9 | 0.97 | 0.41 |
| west: FetchConsumer | 1140 | 2.78 | 0.13 | 118 | 1.22 | 0.37 |
| west: AddPartitionsToTxn | 100 | 2.51 | 0.57 | 24.0 | 0.97 | 0.21 |
| west: EndTxn | 4 | 4.07 | 96.7 | 144 | 1.62 | 0.30 |
| west: WriteTxnMarkers | 10 | 5.09 | 1.66 | 205 | 1.48 | 0.30 |
| west: OffsetCommit | 50 | 2.34 | 0.28 | 128 | 1.11 | 0.24 |
| west: Metadata | 6 | 589 | 3.31 | 16.0 | 1.46 | 0.50 |

## The rejoin of east

From 2027-01-10T08:16:57.109Z, for 123 s, with west writing. It carried 1,986 of 2000 MB/s.
A write's limit is stock Kafka's time and one round trip, of 60 ms.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| east begins `raise_epochs` |  |  | 2.13 | east/7 |
| east begins `retire_transactions` |  |  | 2.74 | east/7 |
| east begins `topics` |  |  | 4.79 | east/7 |
| east begins `partitions` |  |  | 6.13 | east/7 |
| east begins `groups` |  |  | 13.2 | east/7 |
| east begins `usable_point` |  |  | 13.4 | east/7 |
| A broker of east, from its own turn: `shadows_renewed` | 0.00 | 0.00 | 0.00 | east/50: its host took 1%, its disk 4%, and it used 2.37 cores; its group's median 1%, 4% and 2.84 |
| A broker of east, from its own turn: `raised` | 0.67 | 0.75 | 0.83 | east/48: its host took 3%, its disk 6%, and it used 3.37 cores; its group's median 1%, 4% and 2.84 |
| A broker of east, from its own turn: `shadows_aligned` | 3.05 | 4.34 | 4.96 | east/13: its host took 1%, its disk 4%, and it used 3.12 cores; its group's median 1%, 4% and 2.84 |
| A broker of east, from its own turn: `aligned` | 7.19 | 8.40 | 10.9 | east/54: its host took 3%, its disk 3%, and it used 3.65 cores; its group's median 1%, 4% and 2.84 |

| The link changed, s | On | Phase | Protection | Why |
|---|---|---|---|---|
| 2.13 | east/7 | REJOINING | DEGRADED | rejoin by User:ANONYMOUS |
| 2.22 | west/55 | WRITING | DEGRADED | others can grant the leases |
| 2.35 | west/55 | WRITING | DEGRADED | a failover would outlast its own last lease |
| 2.83 | east/7 | REJOINING | DEGRADED | news of the writer |
| 93.5 | east/7 | FOLLOWING | DEGRADED | reconciled, with a usable point |
| 97.7 | west/55 | WRITING | RETURNING | the standby keeps up |
| 97.8 | east/7 | FOLLOWING | DEGRADED | news of the writer |
| 98.1 | west/55 | WRITING | HOLDING | every broker holds its answers |
| 98.3 | east/7 | FOLLOWING | LEVELLING | the writer holds its answers |
| 108 | east/7 | FOLLOWING | LEVEL | it has all that the writer acknowledged |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 492117 | 291 | 766 | 4,981 | 15,729 |
| A light producer's write | 42714358 | 1,393 | 5,767 | 22,020 | 127,402 |
| A probe | 2952864 | 379 | 1,581 | 8,847 | 16,908 |
| A write in a transaction | 100004 | 856 | 2,228 | 4,522 | 10,355 |
| A commit, protocol 1 | 12342 | 958 | 2,408 | 4,915 | 10,355 |
| A commit, protocol 2 | 13416 | 758 | 2,056 | 4,784 | 11,534 |
| A stock group's commit of offsets | 1340709 | 194 | 330 | 799 | 4,751 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (48) | 2.84 | 36 | 23 | 4 | 1 | 35 | 173 / 172 / 180 | 0.01 | 9%, east/38 |
| east-controllers (3) | 0.06 | 3 | 4 | 0 | 2 | 92 | 0 / 0 / 0 | 0.00 | 4%, east-controllers/1 |
| load (41) | 2.50 | 31 | 22 | 0 | 2 | 43 | 191 / 50 / 3 | 0.02 | 9%, load/104 |
| west (48) | 2.99 | 37 | 23 | 3 | 2 | 34 | 127 / 270 / 122 | 0.07 | 14%, west/98 |
| west-controllers (3) | 0.02 | 1 | 3 | 0 | 0 | 96 | 0 / 0 / 0 | 0.00 | 1%, west-controllers/4 |
| witness (1) | 0.23 | 23 | 22 | 0 | 2 | 53 | 0 / 0 / 0 | 0.00 | 2%, witness/0 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `data-plane-kafk` 0.89, `ReplicaFetcherT` 0.62, `C2 CompilerThre` 0.45, `twinlog-feed` 0.37, `twinlog-worker-` 0.11 |
| east-controllers | `C2 CompilerThre` 0.05, `data-plane-kafk` 0.04, `kafka--raft-io` 0.02, `quorum-controll` 0.01, `kafka--raft-ou` 0.00 |
| load | `group` 0.47, `light-producer-` 0.45, `light-group` 0.44, `watcher-west` 0.39, `watcher-east` 0.38 |
| west | `data-plane-kafk` 1.69, `ReplicaFetcherT` 0.39, `twinlog-worker-` 0.28, `C2 CompilerThre` 0.12, `kafka-scheduler` 0.10 |
| west-controllers | `data-plane-kafk` 0.05, `kafka--raft-io` 0.02, `C2 CompilerThre` 0.01, `twinlog-worker-` 0.01, `quorum-controll` 0.00 |
| witness | `server-dispatch` 0.22, `server-listener` 0.00, `VM Thread` 0.00, `VM Periodic Tas` 0.00, `pool--thread` 0.00 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 10 | 0.84 | 1.55 | 0.00 | 0.59 | 0.07 |
| east: FetchFollower | 1143 | 0.42 | 0.33 | 14.4 | 0.31 | 0.15 |
| east: FetchConsumer | 642 | 0.48 | 0.14 | 103 | 0.37 | 0.08 |
| west: Produce | 546 | 93.8 | 0.80 | 213 | 0.53 | 0.16 |
| west: FetchFollower | 914 | 0.72 | 0.43 | 6.63 | 0.54 | 0.19 |
| west: FetchConsumer | 2298 | 0.64 | 0.05 | 111 | 0.51 | 0.94 |
| west: AddPartitionsToTxn | 166 | 0.78 | 0.09 | 14.2 | 0.43 | 0.09 |
| west: EndTxn | 5 | 0.90 | 0.57 | 266 | 0.57 | 0.10 |
| west: WriteTxnMarkers | 16 | 0.92 | 0.47 | 172 | 0.58 | 0.08 |
| west: OffsetCommit | 60 | 0.88 | 0.09 | 177 | 0.61 | 0.13 |

## Stock Kafka, before on the same machines

From 2027-01-10T08:07:15Z, for 90.0 s, with east writing. It carried 2,010 of 2000 MB/s.

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 360028 | 75.3 | 174 | 483 | 3,375 |
| A light producer's write | 35632613 | 672 | 1,425 | 2,900 | 36,700 |
| A probe | 1439728 | 125 | 322 | 1,262 | 4,882 |
| A write in a transaction | 116061 | 371 | 762 | 1,524 | 6,095 |
| A commit, protocol 1 | 15114 | 264 | 598 | 1,286 | 3,015 |
| A commit, protocol 2 | 14674 | 254 | 737 | 2,073 | 6,062 |
| A stock group's commit of offsets | 911886 | 74.8 | 167 | 610 | 1,524 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (48) | 2.99 | 37 | 21 | 1 | 2 | 37 | 128 / 262 / 124 | 0.02 | 38%, east/15 |
| east-controllers (3) | 0.02 | 1 | 3 | 0 | 0 | 96 | 0 / 0 / 0 | 0.00 | 0%, east-controllers/2 |
| load (41) | 2.59 | 33 | 21 | 0 | 2 | 43 | 178 / 51 / 0 | 0.01 | 8%, load/122 |
| west (48) | 0.00 | 0 | 1 | 0 | 0 | 99 | 0 / 0 / 0 | 0.00 | 1%, west/100 |
| west-controllers (3) | 0.00 | 0 | 2 | 0 | 0 | 98 | 0 / 0 / 0 | 0.00 | 6%, west-controllers/6 |
| witness (1) | 0.00 | 0 | 4 | 0 | 0 | 96 | 0 / 0 / 0 | 0.00 | 0%, witness/0 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `data-plane-kafk` 2.02, `ReplicaFetcherT` 0.69, `C2 CompilerThre` 0.09, `kafka-scheduler` 0.06, `GC Thread` 0.03 |
| east-controllers | `data-plane-kafk` 0.02, `kafka--raft-io` 0.01, `C2 CompilerThre` 0.00, `quorum-controll` 0.00, `C1 CompilerThre` 0.00 |
| load | `group` 0.51, `light-producer-` 0.47, `watcher-west` 0.42, `watcher-east` 0.42, `light-group` 0.41 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 736 | 0.85 | 0.73 | 76.7 | 0.71 | 0.18 |
| east: FetchFollower | 1124 | 0.77 | 0.55 | 3.35 | 0.45 | 0.14 |
| east: FetchConsumer | 3169 | 0.80 | 0.04 | 72.0 | 0.63 | 0.18 |
| east: AddPartitionsToTxn | 88 | 0.90 | 0.08 | 15.6 | 0.51 | 0.10 |
| east: EndTxn | 8 | 0.93 | 0.23 | 63.9 | 0.76 | 0.18 |
| east: WriteTxnMarkers | 26 | 1.02 | 0.18 | 63.5 | 0.68 | 0.12 |
| east: OffsetCommit | 59 | 0.95 | 0.08 | 65.8 | 0.60 | 0.16 |
