# The tables of 2 x 12 on slow machines

As `twinlog drill` printed them, for [this entry](dozen-on-slow-machines.md). Stock Kafka's come first. The changes between settings are left out.

## Stock Kafka: Steady running

From 2027-01-10T11:28:15Z, for 75.0 s, with east writing. It carried 438 of 500 MB/s.
A write's limit is stock Kafka's time and one round trip, of 60 ms.

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 75018 | 179 | 1,352 | 4,817 | 8,716 |
| A light producer's write | 6548170 | 3,424 | 10,093 | 18,743 | 35,652 |
| A probe | 270000 | 1,425 | 5,734 | 8,159 | 9,372 |
| A write in a transaction | 15267 | 852 | 2,638 | 5,767 | 10,486 |
| A commit, protocol 1 | 2097 | 664 | 2,474 | 5,538 | 7,504 |
| A commit, protocol 2 | 1873 | 803 | 3,310 | 6,881 | 9,765 |
| A stock group's commit of offsets | 90809 | 135 | 2,671 | 10,158 | 11,665 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (12) | 1.93 | 24 | 13 | 1 | 15 | 35 | 111 / 201 / 107 | 0.02 | 43%, east/4 |
| load (11) | 1.56 | 20 | 13 | 0 | 10 | 52 | 150 / 42 / 0 | 0.03 | 36%, load/30 |
| west (12) | 0.00 | 0 | 0 | 0 | 0 | 99 | 0 / 0 / 0 | 0.00 | 2%, west/26 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `data-plane-kafk` 1.28, `ReplicaFetcherT` 0.46, `C2 CompilerThre` 0.09, `kafka-scheduler` 0.06, `group-coordinat` 0.03 |
| load | `light-producer-` 0.30, `group` 0.28, `light-group` 0.26, `watcher-west` 0.24, `watcher-east` 0.24 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 186 | 1.12 | 2.04 | 212 | 0.98 | 0.25 |
| east: FetchFollower | 230 | 0.53 | 1.75 | 4.90 | 0.43 | 0.23 |
| east: FetchConsumer | 1053 | 0.81 | 0.09 | 54.2 | 0.70 | 0.26 |
| east: AddPartitionsToTxn | 127 | 0.66 | 0.07 | 13.1 | 0.44 | 0.06 |
| east: EndTxn | 5 | 0.90 | 0.53 | 135 | 0.84 | 0.18 |
| east: WriteTxnMarkers | 15 | 1.05 | 0.39 | 186 | 1.01 | 0.13 |
| east: OffsetCommit | 46 | 0.88 | 0.09 | 166 | 0.75 | 0.20 |

## Steady running

From 2027-01-10T11:31:42Z, for 60.0 s, with east writing. It carried 377 of 500 MB/s.
A write's limit is stock Kafka's time and one round trip, of 60 ms.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| A broker of west has synced its logs | 0.06 | 0.24 | 0.24 | west/18: its host took 0%, its disk 4%, and it used 0.78 cores; its group's median 12%, 1% and 1.41 |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 60000 | 733 | 3,637 | 9,044 | 17,170 |
| A light producer's write | 5940000 | 29,753 | 84,410 | 140,509 | 221,250 |
| A probe | 180000 | 1,540 | 5,145 | 9,765 | 17,039 |
| A write in a transaction | 4985 | 3,113 | 6,914 | 10,486 | 14,615 |
| A commit, protocol 1 | 614 | 3,752 | 8,159 | 12,321 | 22,413 |
| A commit, protocol 2 | 694 | 3,293 | 7,438 | 12,190 | 14,680 |
| A stock group's commit of offsets | 51539 | 399 | 14,025 | 23,855 | 26,345 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (12) | 2.34 | 29 | 12 | 1 | 18 | 34 | 96 / 184 / 91 | 0.04 | 53%, east/15 |
| load (11) | 1.61 | 20 | 11 | 0 | 10 | 49 | 127 / 35 / 0 | 0.02 | 32%, load/29 |
| west (12) | 1.86 | 23 | 12 | 1 | 15 | 46 | 93 / 112 / 91 | 0.01 | 58%, west/19 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `data-plane-kafk` 1.10, `ReplicaFetcherT` 0.41, `twinlog-worker-` 0.20, `C2 CompilerThre` 0.18, `kafka-scheduler` 0.08 |
| load | `group` 0.33, `light-producer-` 0.29, `light-group` 0.24, `watcher-west` 0.22, `watcher-east` 0.21 |
| west | `data-plane-kafk` 0.47, `ReplicaFetcherT` 0.43, `C2 CompilerThre` 0.24, `twinlog-feed` 0.24, `twinlog-worker-` 0.16 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 142 | 32.7 | 3.08 | 1,064 | 0.70 | 0.20 |
| east: FetchFollower | 189 | 0.67 | 1.44 | 9.13 | 0.54 | 0.36 |
| east: FetchConsumer | 814 | 0.76 | 0.11 | 132 | 0.80 | 0.27 |
| east: AddPartitionsToTxn | 271 | 0.65 | 0.09 | 5.67 | 0.44 | 0.05 |
| east: EndTxn | 2 | 1.17 | 1.25 | 540 | 1.13 | 0.15 |
| east: WriteTxnMarkers | 5 | 1.41 | 1.47 | 710 | 1.06 | 0.09 |
| east: OffsetCommit | 27 | 1.01 | 0.21 | 442 | 0.80 | 0.11 |
| west: Produce | 9 | 0.90 | 1.56 | 0.00 | 0.72 | 0.08 |
| west: FetchFollower | 278 | 0.29 | 0.67 | 11.8 | 0.27 | 0.27 |
| west: FetchConsumer | 271 | 0.50 | 0.23 | 55.6 | 0.48 | 0.14 |

## With push.standby=true

From 2027-01-10T11:32:46Z, for 31.0 s, with east writing. It carried 461 of 500 MB/s.
A write's limit is stock Kafka's time and one round trip, of 60 ms.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| A broker of west has synced its logs |  |  | 24.8 | west/19 |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 31000 | 377 | 2,245 | 8,028 | 17,433 |
| A light producer's write | 3069000 | 27,656 | 109,576 | 192,938 | 291,504 |
| A probe | 186000 | 901 | 3,293 | 8,258 | 18,088 |
| A write in a transaction | 3965 | 1,761 | 4,391 | 7,111 | 11,403 |
| A commit, protocol 1 | 475 | 2,089 | 5,046 | 7,471 | 12,911 |
| A commit, protocol 2 | 532 | 1,638 | 4,751 | 8,585 | 10,355 |
| A stock group's commit of offsets | 46931 | 245 | 4,260 | 18,874 | 20,447 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (12) | 2.55 | 32 | 16 | 1 | 14 | 34 | 118 / 224 / 115 | 0.05 | 46%, east/15 |
| load (11) | 1.73 | 22 | 14 | 0 | 11 | 51 | 160 / 43 / 0 | 0.02 | 45%, load/38 |
| west (12) | 2.26 | 29 | 14 | 2 | 11 | 31 | 115 / 128 / 112 | 0.01 | 61%, west/19 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `data-plane-kafk` 1.31, `ReplicaFetcherT` 0.35, `twinlog-worker-` 0.26, `C2 CompilerThre` 0.12, `kafka-scheduler` 0.11 |
| load | `light-producer-` 0.33, `group` 0.33, `watcher-west` 0.27, `light-group` 0.27, `watcher-east` 0.25 |
| west | `ReplicaFetcherT` 0.54, `data-plane-kafk` 0.44, `twinlog-push` 0.30, `C2 CompilerThre` 0.25, `twinlog-feed` 0.25 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 183 | 19.1 | 2.01 | 714 | 0.53 | 0.14 |
| east: FetchFollower | 272 | 0.55 | 1.31 | 4.66 | 0.43 | 0.25 |
| east: FetchConsumer | 1242 | 0.57 | 0.09 | 102 | 0.56 | 0.23 |
| east: AddPartitionsToTxn | 276 | 0.62 | 0.08 | 5.32 | 0.41 | 0.05 |
| east: EndTxn | 3 | 0.97 | 0.94 | 336 | 0.67 | 0.12 |
| east: WriteTxnMarkers | 9 | 1.02 | 0.90 | 424 | 0.84 | 0.05 |
| east: OffsetCommit | 38 | 0.74 | 0.15 | 298 | 0.62 | 0.08 |
| west: Produce | 10 | 0.61 | 1.02 | 0.00 | 0.46 | 0.04 |
| west: FetchFollower | 572 | 0.24 | 0.00 | 20.0 | 0.26 | 0.13 |
| west: FetchConsumer | 438 | 0.37 | 0.17 | 33.3 | 0.34 | 0.11 |

## With push.standby=true push.writer=true

From 2027-01-10T11:33:21Z, for 31.0 s, with east writing. It carried 454 of 500 MB/s.
A write's limit is stock Kafka's time and one round trip, of 60 ms.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| A broker of west has synced its logs |  |  | 0.09 | west/19 |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 31000 | 293 | 2,261 | 8,192 | 13,697 |
| A light producer's write | 3069000 | 20,185 | 135,266 | 231,735 | 310,378 |
| A probe | 186000 | 754 | 3,244 | 8,159 | 10,224 |
| A write in a transaction | 3628 | 2,114 | 5,407 | 8,454 | 16,450 |
| A commit, protocol 1 | 447 | 2,638 | 6,128 | 10,682 | 16,646 |
| A commit, protocol 2 | 498 | 1,958 | 5,833 | 10,879 | 19,923 |
| A stock group's commit of offsets | 44299 | 183 | 14,615 | 27,787 | 30,015 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (12) | 2.70 | 34 | 15 | 1 | 11 | 34 | 117 / 230 / 111 | 0.03 | 56%, east/15 |
| load (11) | 1.75 | 22 | 14 | 0 | 8 | 49 | 157 / 43 / 0 | 0.02 | 32%, load/37 |
| west (12) | 2.12 | 27 | 13 | 2 | 14 | 42 | 115 / 128 / 112 | 0.01 | 61%, west/19 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `data-plane-kafk` 1.09, `ReplicaFetcherT` 0.39, `twinlog-worker-` 0.26, `twinlog-push` 0.25, `C2 CompilerThre` 0.18 |
| load | `group` 0.36, `light-producer-` 0.32, `watcher-west` 0.28, `light-group` 0.26, `watcher-east` 0.26 |
| west | `data-plane-kafk` 0.47, `ReplicaFetcherT` 0.45, `twinlog-push` 0.34, `twinlog-feed` 0.20, `twinlog-worker-` 0.17 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 202 | 16.7 | 1.94 | 625 | 0.59 | 0.15 |
| east: FetchFollower | 496 | 0.35 | 0.01 | 18.0 | 0.37 | 0.18 |
| east: FetchConsumer | 1361 | 0.62 | 0.10 | 96.5 | 0.68 | 0.26 |
| east: AddPartitionsToTxn | 310 | 0.62 | 0.07 | 4.13 | 0.41 | 0.05 |
| east: EndTxn | 3 | 1.28 | 0.96 | 300 | 0.91 | 0.22 |
| east: WriteTxnMarkers | 8 | 1.22 | 0.82 | 451 | 0.89 | 0.07 |
| east: OffsetCommit | 38 | 0.81 | 0.14 | 271 | 0.73 | 0.12 |
| west: Produce | 9 | 0.27 | 0.80 | 0.00 | 0.22 | 0.02 |
| west: FetchFollower | 694 | 0.19 | 0.00 | 19.1 | 0.21 | 0.07 |
| west: FetchConsumer | 488 | 0.24 | 0.15 | 31.5 | 0.22 | 0.09 |

## With the defaults

From 2027-01-10T11:33:56Z, for 31.0 s, with east writing. It carried 493 of 500 MB/s.
A write's limit is stock Kafka's time and one round trip, of 60 ms.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| A broker of west has synced its logs |  |  | 0.00 | west/19 |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 31000 | 352 | 1,671 | 6,324 | 14,287 |
| A light producer's write | 3069000 | 10,289 | 154,141 | 266,338 | 316,670 |
| A probe | 186000 | 864 | 2,261 | 5,669 | 10,486 |
| A write in a transaction | 3251 | 2,343 | 5,505 | 7,897 | 13,959 |
| A commit, protocol 1 | 406 | 2,720 | 6,226 | 8,847 | 11,076 |
| A commit, protocol 2 | 468 | 2,359 | 6,160 | 10,289 | 14,746 |
| A stock group's commit of offsets | 41417 | 202 | 1,548 | 22,544 | 29,753 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (12) | 2.49 | 31 | 17 | 1 | 7 | 37 | 126 / 247 / 120 | 0.05 | 53%, east/15 |
| load (11) | 1.70 | 21 | 14 | 0 | 13 | 48 | 169 / 46 / 0 | 0.01 | 29%, load/37 |
| west (12) | 2.01 | 25 | 14 | 3 | 13 | 41 | 125 / 142 / 122 | 0.01 | 59%, west/19 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `data-plane-kafk` 1.32, `ReplicaFetcherT` 0.34, `twinlog-worker-` 0.25, `kafka-scheduler` 0.12, `C2 CompilerThre` 0.11 |
| load | `light-producer-` 0.33, `group` 0.33, `watcher-west` 0.28, `light-group` 0.26, `watcher-east` 0.25 |
| west | `data-plane-kafk` 0.68, `ReplicaFetcherT` 0.39, `twinlog-feed` 0.20, `twinlog-worker-` 0.17, `C2 CompilerThre` 0.11 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 192 | 11.5 | 1.84 | 684 | 0.47 | 0.13 |
| east: FetchFollower | 267 | 0.43 | 1.23 | 4.88 | 0.34 | 0.36 |
| east: FetchConsumer | 1307 | 0.51 | 0.08 | 101 | 0.56 | 0.19 |
| east: AddPartitionsToTxn | 327 | 0.49 | 0.06 | 4.52 | 0.32 | 0.04 |
| east: EndTxn | 3 | 0.71 | 0.88 | 362 | 0.64 | 0.12 |
| east: WriteTxnMarkers | 7 | 0.92 | 0.75 | 509 | 0.70 | 0.09 |
| east: OffsetCommit | 34 | 0.62 | 0.09 | 321 | 0.53 | 0.10 |
| west: Produce | 8 | 0.28 | 0.63 | 0.00 | 0.21 | 0.03 |
| west: FetchFollower | 456 | 0.17 | 0.47 | 6.79 | 0.15 | 0.14 |
| west: FetchConsumer | 475 | 0.21 | 0.12 | 32.4 | 0.20 | 0.08 |

## With push.standby=true

From 2027-01-10T11:34:31Z, for 31.0 s, with east writing. It carried 453 of 500 MB/s.
A write's limit is stock Kafka's time and one round trip, of 60 ms.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| A broker of west has synced its logs |  |  | 0.26 | west/19 |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 31000 | 395 | 1,843 | 6,488 | 15,466 |
| A light producer's write | 3069000 | 5,767 | 182,452 | 272,630 | 331,350 |
| A probe | 186000 | 950 | 2,998 | 6,390 | 12,124 |
| A write in a transaction | 3166 | 2,589 | 6,128 | 10,355 | 16,056 |
| A commit, protocol 1 | 397 | 2,982 | 6,586 | 11,141 | 14,418 |
| A commit, protocol 2 | 422 | 2,621 | 6,423 | 11,731 | 17,695 |
| A stock group's commit of offsets | 43695 | 231 | 17,170 | 26,608 | 29,884 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (12) | 2.33 | 29 | 15 | 1 | 15 | 28 | 115 / 213 / 115 | 0.05 | 55%, east/15 |
| load (11) | 1.61 | 20 | 14 | 0 | 10 | 51 | 156 / 42 / 0 | 0.02 | 43%, load/37 |
| west (12) | 1.97 | 25 | 13 | 2 | 15 | 43 | 117 / 130 / 115 | 0.01 | 50%, west/19 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `data-plane-kafk` 1.27, `ReplicaFetcherT` 0.30, `twinlog-worker-` 0.25, `kafka-scheduler` 0.12, `twinlog-stream-` 0.08 |
| load | `group` 0.31, `light-producer-` 0.31, `watcher-west` 0.27, `light-group` 0.25, `watcher-east` 0.24 |
| west | `data-plane-kafk` 0.44, `ReplicaFetcherT` 0.41, `twinlog-push` 0.31, `twinlog-feed` 0.17, `twinlog-worker-` 0.16 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 188 | 6.79 | 1.78 | 727 | 0.54 | 0.14 |
| east: FetchFollower | 248 | 0.49 | 1.34 | 4.34 | 0.41 | 0.25 |
| east: FetchConsumer | 1235 | 0.59 | 0.09 | 102 | 0.64 | 0.23 |
| east: AddPartitionsToTxn | 269 | 0.63 | 0.08 | 5.63 | 0.45 | 0.05 |
| east: EndTxn | 2 | 0.95 | 0.82 | 372 | 0.83 | 0.17 |
| east: WriteTxnMarkers | 7 | 1.16 | 0.81 | 526 | 0.87 | 0.07 |
| east: OffsetCommit | 34 | 0.69 | 0.11 | 324 | 0.56 | 0.09 |
| west: Produce | 8 | 0.27 | 0.54 | 0.00 | 0.23 | 0.04 |
| west: FetchFollower | 645 | 0.18 | 0.00 | 21.5 | 0.20 | 0.11 |
| west: FetchConsumer | 449 | 0.23 | 0.13 | 33.9 | 0.21 | 0.09 |

## With push.standby=true push.writer=true

From 2027-01-10T11:35:06Z, for 31.0 s, with east writing. It carried 435 of 500 MB/s.
A write's limit is stock Kafka's time and one round trip, of 60 ms.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| A broker of west has synced its logs | 0.45 | 5.59 | 5.59 | west/27: its host took 14%, its disk 3%, and it used 1.22 cores; its group's median 12%, 2% and 2.08 |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 31000 | 225 | 2,195 | 7,602 | 13,763 |
| A light producer's write | 3069000 | 6,095 | 200,278 | 276,824 | 331,350 |
| A probe | 186000 | 852 | 4,555 | 8,520 | 13,304 |
| A write in a transaction | 3230 | 2,130 | 5,931 | 9,372 | 14,418 |
| A commit, protocol 1 | 387 | 2,671 | 6,455 | 10,158 | 15,860 |
| A commit, protocol 2 | 416 | 2,277 | 6,455 | 9,372 | 12,648 |
| A stock group's commit of offsets | 43807 | 141 | 10,486 | 27,001 | 28,836 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (12) | 2.50 | 32 | 16 | 1 | 10 | 39 | 110 / 207 / 107 | 0.02 | 57%, east/15 |
| load (11) | 1.68 | 21 | 14 | 0 | 13 | 50 | 146 / 40 / 0 | 0.02 | 36%, load/37 |
| west (12) | 2.13 | 27 | 14 | 2 | 10 | 44 | 108 / 123 / 105 | 0.01 | 57%, west/19 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `data-plane-kafk` 1.04, `ReplicaFetcherT` 0.34, `twinlog-worker-` 0.24, `twinlog-push` 0.24, `kafka-scheduler` 0.12 |
| load | `group` 0.32, `light-producer-` 0.31, `watcher-west` 0.26, `light-group` 0.25, `watcher-east` 0.24 |
| west | `data-plane-kafk` 0.46, `ReplicaFetcherT` 0.41, `twinlog-push` 0.34, `twinlog-feed` 0.19, `twinlog-worker-` 0.15 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 207 | 15.7 | 1.35 | 607 | 0.47 | 0.12 |
| east: FetchFollower | 539 | 0.25 | 0.00 | 20.4 | 0.28 | 0.09 |
| east: FetchConsumer | 1430 | 0.46 | 0.08 | 103 | 0.55 | 0.21 |
| east: AddPartitionsToTxn | 369 | 0.43 | 0.05 | 3.07 | 0.29 | 0.03 |
| east: EndTxn | 3 | 0.80 | 0.69 | 317 | 0.70 | 0.14 |
| east: WriteTxnMarkers | 7 | 1.15 | 0.66 | 464 | 0.78 | 0.06 |
| east: OffsetCommit | 39 | 0.54 | 0.10 | 256 | 0.52 | 0.07 |
| west: Produce | 9 | 0.31 | 0.41 | 0.00 | 0.21 | 0.03 |
| west: FetchFollower | 753 | 0.15 | 0.00 | 18.8 | 0.16 | 0.17 |
| west: FetchConsumer | 459 | 0.21 | 0.15 | 33.6 | 0.19 | 0.07 |

## With push.standby=true push.writer=true push.window=1

From 2027-01-10T11:35:41Z, for 31.0 s, with east writing. It carried 434 of 500 MB/s.
A write's limit is stock Kafka's time and one round trip, of 60 ms.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| A broker of west has synced its logs |  |  | 2.39 | west/19 |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 31000 | 477 | 2,605 | 6,521 | 14,746 |
| A light producer's write | 3069000 | 17,433 | 204,472 | 272,630 | 350,224 |
| A probe | 186000 | 1,008 | 4,194 | 8,913 | 14,287 |
| A write in a transaction | 2915 | 3,047 | 7,111 | 9,765 | 12,124 |
| A commit, protocol 1 | 360 | 3,883 | 7,537 | 11,141 | 11,469 |
| A commit, protocol 2 | 410 | 3,031 | 7,569 | 10,879 | 13,304 |
| A stock group's commit of offsets | 42695 | 442 | 17,433 | 26,477 | 29,622 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (12) | 2.30 | 29 | 15 | 1 | 15 | 36 | 109 / 214 / 107 | 0.02 | 59%, east/6 |
| load (11) | 1.66 | 21 | 14 | 0 | 15 | 47 | 149 / 41 / 0 | 0.02 | 28%, load/30 |
| west (12) | 1.73 | 22 | 13 | 3 | 12 | 46 | 110 / 124 / 108 | 0.01 | 57%, west/19 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `data-plane-kafk` 0.97, `ReplicaFetcherT` 0.28, `twinlog-worker-` 0.24, `twinlog-push` 0.16, `kafka-scheduler` 0.13 |
| load | `group` 0.37, `light-producer-` 0.31, `light-group` 0.26, `watcher-west` 0.26, `watcher-east` 0.24 |
| west | `data-plane-kafk` 0.39, `ReplicaFetcherT` 0.33, `twinlog-push` 0.24, `twinlog-worker-` 0.16, `twinlog-feed` 0.15 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 183 | 29.1 | 1.42 | 752 | 0.50 | 0.14 |
| east: FetchFollower | 282 | 0.22 | 0.01 | 5.63 | 0.23 | 0.73 |
| east: FetchConsumer | 1217 | 0.46 | 0.08 | 104 | 0.52 | 0.22 |
| east: AddPartitionsToTxn | 347 | 0.42 | 0.05 | 4.09 | 0.29 | 0.03 |
| east: EndTxn | 2 | 0.92 | 0.62 | 401 | 0.98 | 0.13 |
| east: WriteTxnMarkers | 6 | 1.02 | 0.55 | 572 | 0.78 | 0.05 |
| east: OffsetCommit | 31 | 0.54 | 0.11 | 367 | 0.60 | 0.11 |
| west: Produce | 9 | 0.21 | 0.34 | 0.00 | 0.16 | 0.02 |
| west: FetchFollower | 470 | 0.11 | 0.00 | 7.52 | 0.12 | 0.08 |
| west: FetchConsumer | 452 | 0.16 | 0.10 | 35.4 | 0.17 | 0.06 |

## With the defaults

From 2027-01-10T11:36:16Z, for 34.5 s, with east writing. It carried 414 of 500 MB/s.
A write's limit is stock Kafka's time and one round trip, of 60 ms.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| A broker of west has synced its logs |  |  | 0.03 | west/19 |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 34468 | 489 | 3,441 | 9,437 | 18,481 |
| A light producer's write | 3411695 | 33,030 | 201,327 | 268,435 | 381,682 |
| A probe | 207000 | 1,188 | 5,538 | 13,631 | 22,938 |
| A write in a transaction | 2980 | 2,998 | 7,537 | 12,124 | 22,282 |
| A commit, protocol 1 | 368 | 3,785 | 8,651 | 13,763 | 20,972 |
| A commit, protocol 2 | 394 | 3,015 | 8,520 | 14,746 | 26,345 |
| A stock group's commit of offsets | 44599 | 285 | 21,234 | 27,001 | 30,015 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (12) | 2.22 | 28 | 15 | 1 | 9 | 43 | 104 / 202 / 100 | 0.05 | 60%, east/6 |
| load (11) | 1.57 | 20 | 14 | 0 | 14 | 51 | 142 / 38 / 0 | 0.01 | 26%, load/37 |
| west (12) | 1.72 | 22 | 14 | 3 | 5 | 54 | 106 / 123 / 104 | 0.01 | 57%, west/19 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `data-plane-kafk` 1.18, `ReplicaFetcherT` 0.27, `twinlog-worker-` 0.23, `kafka-scheduler` 0.12, `twinlog-stream-` 0.07 |
| load | `group` 0.37, `light-producer-` 0.30, `light-group` 0.26, `consumer_backgr` 0.25, `watcher-west` 0.25 |
| west | `data-plane-kafk` 0.61, `ReplicaFetcherT` 0.34, `twinlog-feed` 0.17, `twinlog-worker-` 0.16, `twinlog-receipt` 0.07 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 174 | 25.6 | 1.63 | 841 | 0.45 | 0.11 |
| east: FetchFollower | 270 | 0.38 | 1.14 | 6.46 | 0.31 | 0.30 |
| east: FetchConsumer | 1126 | 0.51 | 0.08 | 108 | 0.56 | 0.22 |
| east: AddPartitionsToTxn | 328 | 0.48 | 0.05 | 3.99 | 0.32 | 0.04 |
| east: EndTxn | 2 | 0.74 | 0.95 | 393 | 0.82 | 0.08 |
| east: WriteTxnMarkers | 6 | 1.12 | 0.91 | 642 | 0.89 | 0.07 |
| east: OffsetCommit | 32 | 0.60 | 0.09 | 342 | 0.52 | 0.07 |
| west: Produce | 8 | 0.12 | 0.21 | 0.00 | 0.09 | 0.01 |
| west: FetchFollower | 491 | 0.11 | 0.35 | 8.38 | 0.10 | 0.07 |
| west: FetchConsumer | 419 | 0.13 | 0.08 | 39.4 | 0.12 | 0.05 |

## Stutter west/18

From 2027-01-10T11:36:50.465Z, for 44.5 s, with east writing. It carried 473 of 500 MB/s.
A write's limit is stock Kafka's time and one round trip, of 60 ms.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| A broker of west has synced its logs |  |  | 0.07 | west/19 |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 44532 | 401 | 2,212 | 8,454 | 17,302 |
| A light producer's write | 4395320 | 20,840 | 191,889 | 270,533 | 369,099 |
| A probe | 267000 | 1,057 | 3,244 | 8,290 | 14,483 |
| A write in a transaction | 4314 | 2,572 | 6,193 | 10,158 | 16,384 |
| A commit, protocol 1 | 553 | 3,195 | 6,881 | 12,321 | 17,302 |
| A commit, protocol 2 | 599 | 2,703 | 6,717 | 12,059 | 18,350 |
| A stock group's commit of offsets | 56355 | 213 | 6,259 | 22,675 | 29,884 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (12) | 2.16 | 27 | 17 | 1 | 9 | 39 | 122 / 231 / 120 | 0.04 | 57%, east/15 |
| load (11) | 1.73 | 22 | 14 | 0 | 11 | 51 | 162 / 44 / 6 | 0.01 | 39%, load/34 |
| west (12) | 1.70 | 22 | 14 | 3 | 7 | 52 | 121 / 134 / 120 | 0.02 | 63%, west/19 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `data-plane-kafk` 1.22, `ReplicaFetcherT` 0.28, `twinlog-worker-` 0.23, `kafka-scheduler` 0.12, `twinlog-stream-` 0.08 |
| load | `light-producer-` 0.33, `group` 0.32, `light-group` 0.27, `watcher-west` 0.25, `watcher-east` 0.24 |
| west | `data-plane-kafk` 0.60, `ReplicaFetcherT` 0.34, `twinlog-feed` 0.18, `twinlog-worker-` 0.17, `twinlog-receipt` 0.07 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 181 | 17.3 | 1.54 | 767 | 0.45 | 0.12 |
| east: FetchFollower | 283 | 0.34 | 1.09 | 5.88 | 0.27 | 0.23 |
| east: FetchConsumer | 1189 | 0.42 | 0.07 | 104 | 0.47 | 0.19 |
| east: AddPartitionsToTxn | 327 | 0.38 | 0.05 | 4.03 | 0.25 | 0.03 |
| east: EndTxn | 2 | 0.64 | 0.77 | 383 | 0.64 | 0.15 |
| east: WriteTxnMarkers | 6 | 0.73 | 0.78 | 555 | 0.69 | 0.05 |
| east: OffsetCommit | 33 | 0.50 | 0.08 | 336 | 0.45 | 0.07 |
| west: Produce | 8 | 0.28 | 0.20 | 0.00 | 0.21 | 0.03 |
| west: FetchFollower | 429 | 0.15 | 0.43 | 7.85 | 0.13 | 0.11 |
| west: FetchConsumer | 426 | 0.17 | 0.11 | 36.4 | 0.17 | 0.09 |

## After the stutter

From 2027-01-10T11:37:35Z, for 32.4 s, with east writing. It carried 488 of 500 MB/s.
A write's limit is stock Kafka's time and one round trip, of 60 ms.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| A broker of west has synced its logs |  |  | 0.33 | west/19 |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 32419 | 315 | 2,023 | 8,290 | 17,957 |
| A light producer's write | 3171514 | 9,306 | 177,209 | 267,387 | 329,253 |
| A probe | 195000 | 1,020 | 3,146 | 8,847 | 17,957 |
| A write in a transaction | 3012 | 2,654 | 8,978 | 13,828 | 40,370 |
| A commit, protocol 1 | 368 | 3,162 | 10,158 | 18,219 | 22,938 |
| A commit, protocol 2 | 420 | 2,703 | 9,961 | 15,991 | 32,113 |
| A stock group's commit of offsets | 38500 | 173 | 614 | 21,627 | 28,836 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (12) | 2.37 | 30 | 17 | 1 | 7 | 42 | 123 / 217 / 120 | 0.04 | 57%, east/15 |
| load (11) | 1.70 | 21 | 14 | 0 | 11 | 52 | 166 / 46 / 17 | 0.01 | 26%, load/29 |
| west (12) | 1.80 | 23 | 15 | 3 | 9 | 42 | 122 / 132 / 120 | 0.02 | 65%, west/19 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `data-plane-kafk` 1.28, `ReplicaFetcherT` 0.29, `twinlog-worker-` 0.23, `kafka-scheduler` 0.12, `twinlog-stream-` 0.08 |
| load | `light-producer-` 0.34, `group` 0.32, `light-group` 0.28, `watcher-west` 0.27, `watcher-east` 0.25 |
| west | `data-plane-kafk` 0.63, `ReplicaFetcherT` 0.35, `twinlog-feed` 0.19, `twinlog-worker-` 0.19, `twinlog-receipt` 0.08 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 188 | 6.71 | 1.44 | 717 | 0.35 | 0.08 |
| east: FetchFollower | 321 | 0.27 | 1.00 | 6.18 | 0.22 | 0.17 |
| east: FetchConsumer | 1272 | 0.34 | 0.06 | 100 | 0.40 | 0.16 |
| east: AddPartitionsToTxn | 389 | 0.29 | 0.03 | 2.90 | 0.19 | 0.02 |
| east: EndTxn | 2 | 0.46 | 0.69 | 301 | 0.45 | 0.04 |
| east: WriteTxnMarkers | 6 | 0.86 | 0.69 | 539 | 0.54 | 0.03 |
| east: OffsetCommit | 34 | 0.42 | 0.06 | 313 | 0.38 | 0.05 |
| west: Produce | 9 | 0.33 | 0.27 | 0.00 | 0.29 | 0.03 |
| west: FetchFollower | 412 | 0.21 | 0.51 | 6.96 | 0.19 | 0.11 |
| west: FetchConsumer | 436 | 0.25 | 0.13 | 35.2 | 0.24 | 0.09 |

## The switchover to west

From 2027-01-10T11:38:07.416Z, for 49.7 s, with west writing. It carried 399 of 500 MB/s.
**It took 33.9 s, against a limit of 9.22 s:** 3 x 60 ms between the sites, and a steady write's p99. Machines are shown until 90% of each kind of client were across, at 15.5 s.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| east begins `fence` |  |  | 0.22 | east/4 |
| A broker of west has synced its logs |  |  | 0.48 | west/19 |
| east begins `final_point` |  |  | 0.79 | east/4 |
| east begins `catch_up` |  |  | 3.19 | east/4 |
| west begins `settle` |  |  | 3.46 | west/16 |
| west begins `cut` |  |  | 3.47 | west/16 |
| east begins `raise_epochs` |  |  | 13.3 | east/4 |
| east begins `retire_transactions` |  |  | 13.3 | east/4 |
| east begins `topics` |  |  | 16.4 | east/4 |
| east begins `partitions` |  |  | 16.6 | east/4 |
| east begins `groups` |  |  | 17.4 | east/4 |
| east begins `usable_point` |  |  | 20.2 | east/4 |
| A broker of east, from its own turn: `shadows_aligned` | 3.21 | 3.34 | 3.66 | east/7: its host took 8%, its disk 1%, and it used 2.97 cores; its group's median 4%, 1% and 2.43 |
| A broker of east, from its own turn: `aligned` | 3.59 | 3.72 | 3.89 | east/10: its host took 17%, its disk 1%, and it used 2.42 cores; its group's median 4%, 1% and 2.43 |
| A broker of east, from its own turn: `shadows_renewed` | 4.02 | 6.60 | 6.72 | east/15: its host took 50%, its disk 1%, and it used 2.80 cores; its group's median 4%, 1% and 2.43 |
| A broker of east, from its own turn: `raised` | 9.75 | 9.79 | 9.94 | east/15: its host took 50%, its disk 1%, and it used 2.80 cores; its group's median 4%, 1% and 2.43 |
| A broker of east has synced its logs |  |  | 32.9 | east/15 |
| A partition acknowledges a write | 8.67 | 10.2 | 19.2 | drill-plain-40-22 from probe-7 |
| A group reads | 7.97 | 10.3 | 33.9 | light-group-552 |
| A transactional producer is across | 10.1 | 15.5 | 32.0 | transactor-81 (transaction protocol 1) |

| The link changed, s | On | Phase | Protection | Why |
|---|---|---|---|---|
| 0.23 | east/4 | FENCED | HOLDING | switchover by User:ANONYMOUS |
| 0.32 | west/16 | FOLLOWING | LEVEL | news of the writer |
| 3.43 | east/4 | REJOINING | LEVEL | the standby holds the final point |
| 3.47 | west/16 | PROMOTING | HOLDING | switchover by User:ANONYMOUS |
| 6.54 | west/16 | WRITING | HOLDING | the cuts are made and the old writer is fenced |
| 20.2 | east/4 | FOLLOWING | LEVEL | reconciled, with a usable point |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 49664 | 864 | 6,586 | 13,042 | 24,773 |
| A light producer's write | 4759649 | 28,049 | 163,578 | 246,415 | 297,796 |
| A probe | 298080 | 2,163 | 15,335 | 23,593 | 34,603 |
| A write in a transaction | 3583 | 3,113 | 8,454 | 12,976 | 25,559 |
| A commit, protocol 1 | 428 | 4,489 | 10,355 | 15,532 | 31,195 |
| A commit, protocol 2 | 500 | 3,211 | 9,503 | 19,137 | 24,510 |
| A stock group's commit of offsets | 44494 | 350 | 5,210 | 14,090 | 19,268 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (12) | 2.54 | 32 | 7 | 1 | 3 | 51 | 65 / 61 / 57 | 0.01 | 51%, east/15 |
| load (11) | 3.97 | 50 | 7 | 0 | 3 | 40 | 87 / 28 / 0 | 0.03 | 13%, load/29 |
| west (12) | 2.78 | 35 | 9 | 1 | 6 | 47 | 65 / 146 / 23 | 0.05 | 59%, west/19 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `C2 CompilerThre` 1.12, `data-plane-kafk` 0.42, `ReplicaFetcherT` 0.18, `twinlog-feed` 0.11, `twinlog-worker-` 0.11 |
| load | `kafka-producer-` 2.70, `C2 CompilerThre` 0.35, `light-producer-` 0.18, `light-group` 0.17, `group` 0.14 |
| west | `C2 CompilerThre` 0.93, `data-plane-kafk` 0.70, `twinlog-worker-` 0.21, `ReplicaFetcherT` 0.17, `kafka-scheduler` 0.13 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 48 | 667 | 1.09 | 334 | 0.74 | 0.24 |
| east: FetchFollower | 188 | 0.47 | 1.16 | 27.0 | 0.42 | 0.17 |
| east: FetchConsumer | 275 | 20.7 | 0.56 | 152 | 0.60 | 0.14 |
| east: AddPartitionsToTxn | 20 | 0.47 | 0.14 | 4.44 | 0.30 | 0.03 |
| east: EndTxn | 6 | 0.46 | 0.17 | 13.4 | 0.24 | 0.03 |
| east: OffsetCommit | 17 | 0.39 | 0.13 | 39.1 | 0.27 | 0.04 |
| east: Metadata | 3 | 423 | 0.96 | 0.11 | 1.03 | 0.34 |
| west: Produce | 74 | 153 | 4.08 | 822 | 0.82 | 0.17 |
| west: FetchFollower | 142 | 1.20 | 1.67 | 33.0 | 0.79 | 0.34 |
| west: FetchConsumer | 448 | 0.96 | 0.16 | 129 | 0.66 | 0.50 |
| west: AddPartitionsToTxn | 154 | 0.89 | 0.48 | 5.70 | 0.60 | 0.07 |
| west: EndTxn | 1 | 4.08 | 10.0 | 521 | 1.27 | 0.09 |
| west: WriteTxnMarkers | 2 | 1.36 | 3.27 | 497 | 1.10 | 0.07 |
| west: OffsetCommit | 16 | 1.90 | 1.17 | 291 | 1.21 | 0.10 |
| west: Metadata | 1 | 50.5 | 11.3 | 54.9 | 1.70 | 0.24 |

## The switchover to east

From 2027-01-10T11:38:57.088Z, for 48.3 s, with east writing. It carried 532 of 500 MB/s.
**It took 30.3 s, against a limit of 9.22 s:** 3 x 60 ms between the sites, and a steady write's p99. Machines are shown until 90% of each kind of client were across, at 11.3 s.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| A broker of east has synced its logs |  |  | 0.19 | east/15 |
| west begins `fence` |  |  | 0.32 | west/16 |
| west begins `final_point` |  |  | 0.41 | west/16 |
| west begins `catch_up` |  |  | 3.81 | west/16 |
| east begins `settle` |  |  | 4.02 | east/4 |
| east begins `cut` |  |  | 4.02 | east/4 |
| west begins `raise_epochs` |  |  | 13.3 | west/16 |
| west begins `retire_transactions` |  |  | 13.3 | west/16 |
| west begins `topics` |  |  | 22.6 | west/16 |
| west begins `partitions` |  |  | 22.7 | west/16 |
| west begins `groups` |  |  | 22.9 | west/16 |
| A broker of west, from its own turn: `aligned` | 2.42 | 2.83 | 2.87 | west/21: its host took 4%, its disk 6%, and it used 1.86 cores; its group's median 6%, 1% and 1.86 |
| A broker of west, from its own turn: `shadows_aligned` | 3.45 | 3.51 | 3.81 | west/26: its host took 2%, its disk 2%, and it used 1.93 cores; its group's median 6%, 1% and 1.86 |
| A broker of west, from its own turn: `shadows_renewed` | 3.84 | 4.40 | 4.41 | west/22: its host took 9%, its disk 1%, and it used 2.64 cores; its group's median 6%, 1% and 1.86 |
| A broker of west, from its own turn: `raised` | 9.25 | 9.26 | 9.28 | west/23: its host took 28%, its disk 2%, and it used 2.40 cores; its group's median 6%, 1% and 1.86 |
| west begins `usable_point` |  |  | 22.9 | west/16 |
| A partition acknowledges a write | 7.82 | 9.06 | 14.1 | drill-plain-97-13 from light-producer-2847 |
| A group reads | 8.03 | 8.71 | 26.7 | light-group-582 |
| A transactional producer is across | 8.74 | 11.3 | 30.3 | pipeline-0 (transaction protocol 2) |

| The link changed, s | On | Phase | Protection | Why |
|---|---|---|---|---|
| 0.32 | west/16 | FENCED | HOLDING | switchover by User:ANONYMOUS |
| 0.38 | east/4 | FOLLOWING | LEVEL | news of the writer |
| 3.96 | west/16 | REJOINING | LEVEL | the standby holds the final point |
| 4.04 | east/4 | PROMOTING | HOLDING | switchover by User:ANONYMOUS |
| 6.28 | east/4 | WRITING | HOLDING | the cuts are made and the old writer is fenced |
| 22.9 | west/16 | FOLLOWING | LEVEL | reconciled, with a usable point |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 48283 | 705 | 5,767 | 10,289 | 18,874 |
| A light producer's write | 4414391 | 28,967 | 139,461 | 205,521 | 246,415 |
| A probe | 289392 | 1,647 | 11,010 | 21,758 | 31,195 |
| A write in a transaction | 4272 | 2,474 | 5,931 | 14,483 | 22,938 |
| A commit, protocol 1 | 539 | 2,933 | 7,274 | 15,466 | 17,564 |
| A commit, protocol 2 | 551 | 2,671 | 7,635 | 16,646 | 25,821 |
| A stock group's commit of offsets | 48411 | 408 | 4,145 | 20,840 | 28,443 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (12) | 1.84 | 23 | 10 | 3 | 4 | 54 | 75 / 153 / 28 | 0.04 | 55%, east/15 |
| load (11) | 2.91 | 36 | 8 | 0 | 4 | 51 | 106 / 34 / 0 | 0.04 | 11%, load/35 |
| west (12) | 1.70 | 21 | 9 | 1 | 6 | 59 | 76 / 86 / 61 | 0.02 | 61%, west/19 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `data-plane-kafk` 0.55, `C2 CompilerThre` 0.32, `twinlog-worker-` 0.21, `ReplicaFetcherT` 0.17, `kafka-scheduler` 0.15 |
| load | `kafka-producer-` 2.05, `light-producer-` 0.20, `light-group` 0.19, `watcher-east` 0.12, `watcher-west` 0.12 |
| west | `C2 CompilerThre` 0.43, `data-plane-kafk` 0.41, `ReplicaFetcherT` 0.17, `twinlog-worker-` 0.10, `twinlog-feed` 0.08 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| east: Produce | 74 | 213 | 1.73 | 657 | 0.58 | 0.09 |
| east: FetchFollower | 110 | 0.63 | 1.30 | 42.1 | 0.47 | 0.25 |
| east: FetchConsumer | 400 | 0.59 | 0.13 | 130 | 0.53 | 0.88 |
| east: AddPartitionsToTxn | 86 | 0.67 | 0.16 | 8.08 | 0.45 | 0.06 |
| east: EndTxn | 2 | 0.84 | 0.97 | 352 | 0.86 | 0.06 |
| east: WriteTxnMarkers | 2 | 0.79 | 1.29 | 507 | 0.91 | 0.22 |
| east: OffsetCommit | 10 | 2.54 | 0.27 | 379 | 0.81 | 0.10 |
| east: Metadata | 4 | 193 | 3.28 | 19.6 | 1.71 | 0.10 |
| west: Produce | 49 | 737 | 1.01 | 448 | 0.51 | 0.15 |
| west: FetchFollower | 151 | 0.23 | 0.86 | 36.6 | 0.24 | 0.20 |
| west: FetchConsumer | 329 | 16.1 | 0.33 | 174 | 0.35 | 0.12 |
| west: AddPartitionsToTxn | 25 | 0.33 | 0.14 | 10.9 | 0.22 | 0.03 |
| west: EndTxn | 10 | 0.19 | 0.15 | 17.5 | 0.15 | 0.05 |
| west: OffsetCommit | 17 | 0.47 | 0.19 | 79.8 | 0.40 | 0.06 |
| west: Metadata | 2 | 196 | 1.33 | 0.00 | 0.83 | 0.34 |

## The loss of east

From 2027-01-10T11:39:45.362Z, for 6.10 s, with east writing. It carried 1.33 of 500 MB/s.
A write's limit is stock Kafka's time and one round trip, of 60 ms.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| A broker of west has synced its logs | 1.23 | 1.82 | 3.35 | west/27: its host took 0%, its disk 58%, and it used 0.95 cores; its group's median 1%, 4% and 1.13 |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 6095 | 6,390 | 8,782 | 10,748 | 15,532 |
| A light producer's write | 537008 | 27,132 | 122,683 | 179,306 | 198,181 |
| A probe | 36528 | 7,799 | 11,338 | 15,794 | 20,840 |
| A write in a transaction | 18 | 10,027 | 14,615 | 14,615 | 14,615 |
| A commit, protocol 1 | 8 | 12,583 | 16,253 | 16,253 | 16,253 |
| A commit, protocol 2 | 8 | 11,600 | 18,743 | 18,743 | 18,743 |
| A stock group's commit of offsets | 615 | 4,129 | 8,258 | 8,258 | 8,258 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (12) | 0.00 | 0 | 2 | 0 | 0 | 97 | 0 / 0 / 0 | 0.01 | 4%, east/12 |
| load (11) | 0.72 | 9 | 2 | 0 | 2 | 86 | 0 / 0 / 0 | 0.04 | 14%, load/34 |
| west (12) | 0.91 | 11 | 3 | 3 | 1 | 78 | 0 / 2 / 47 | 0.01 | 45%, west/19 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| load | `kafka-producer-` 0.16, `light-producer-` 0.15, `C2 CompilerThre` 0.14, `group` 0.12, `light-group` 0.09 |
| west | `C2 CompilerThre` 0.26, `twinlog-worker-` 0.12, `data-plane-kafk` 0.09, `twinlog-dial` 0.09, `twinlog-receipt` 0.06 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| west: Produce | 9 | 0.07 | 0.03 | 0.00 | 0.07 | 0.02 |
| west: FetchFollower | 34 | 0.13 | 0.46 | 211 | 0.15 | 0.19 |
| west: FetchConsumer | 56 | 0.05 | 0.07 | 343 | 0.06 | 0.02 |
| west: Metadata | 7 | 1,839 | 0.68 | 0.00 | 0.71 | 0.03 |

## The failover-late to west

From 2027-01-10T11:39:51.459Z, for 179 s, with west writing. It carried 517 of 500 MB/s.
**It took 19.2 s, against a limit of 9.10 s:** 1 x 60 ms between the sites, and a steady write's p99. Machines are shown until 90% of each kind of client were across, at 12.8 s.

| Phase, s | Half | 90% | The last | Who was last |
|---|---|---|---|---|
| west begins `seal` |  |  | 0.24 | west/16 |
| west begins `lease_wait` |  |  | 0.24 | west/16 |
| west begins `settle` |  |  | 0.24 | west/16 |
| west begins `cut` |  |  | 0.27 | west/16 |
| A broker of west has synced its logs | 0.64 | 0.72 | 1.90 | west/19: its host took 48%, its disk 5%, and it used 2.22 cores; its group's median 1%, 0% and 0.68 |
| west begins `sync` |  |  | 2.43 | west/16 |
| east begins `raise_epochs` |  |  | 43.1 | east/4 |
| east begins `retire_transactions` |  |  | 43.2 | east/4 |
| east begins `topics` |  |  | 48.0 | east/4 |
| east begins `partitions` |  |  | 48.7 | east/4 |
| east begins `groups` |  |  | 101 | east/4 |
| east begins `usable_point` |  |  | 102 | east/4 |
| A partition acknowledges a write | 3.03 | 4.98 | 14.6 | drill-ledger-10-12 from probe-10 |
| A group reads | 3.36 | 4.06 | 11.6 | light-group-115 |
| A transactional producer is across | 6.45 | 12.8 | 19.2 | transactor-100 (transaction protocol 2) |

| The link changed, s | On | Phase | Protection | Why |
|---|---|---|---|---|
| 0.13 | west/16 | FOLLOWING | LEVEL | a failover is being decided, so the writer gets no lease for now |
| 0.27 | west/16 | PROMOTING | DEGRADED | failover by User:ANONYMOUS |
| 2.69 | west/16 | WRITING | DEGRADED | the cuts are made and the old writer is fenced |
| 19.3 | east/4 | DEPOSED | HOLDING | the other cluster has sealed generation 3 |
| 43.1 | east/4 | REJOINING | DEGRADED | rejoin by User:ANONYMOUS |
| 43.2 | west/16 | WRITING | DEGRADED | others can grant the leases |
| 43.3 | west/16 | WRITING | DEGRADED | a failover would outlast its own last lease |
| 43.4 | east/4 | REJOINING | DEGRADED | news of the writer |

| Clients waited, ms | Count | Typical | 90% | 99% | The longest |
|---|---|---|---|---|---|
| A stock producer's write | 178733 | 477 | 3,244 | 17,564 | 39,059 |
| A light producer's write | 11947727 | 8,323 | 66,060 | 143,655 | 191,889 |
| A probe | 1072608 | 836 | 3,949 | 16,646 | 19,661 |
| A write in a transaction | 28210 | 918 | 3,719 | 8,028 | 22,413 |
| A commit, protocol 1 | 3424 | 1,028 | 4,489 | 9,634 | 18,219 |
| A commit, protocol 2 | 3850 | 811 | 3,867 | 10,027 | 23,986 |
| A stock group's commit of offsets | 262100 | 199 | 3,113 | 20,316 | 28,312 |

| The median machine | Its program, cores | That, % | Kernel and others, % | Disk, % | Taken by its host, % | Idle, % | In / out / to disk, MB/s | Resent, % | Most taken by its host |
|---|---|---|---|---|---|---|---|---|---|
| east (12) | 1.41 | 17 | 3 | 0 | 0 | 77 | 0 / 0 / 1 | 0.00 | 13%, east/15 |
| load (11) | 4.14 | 52 | 10 | 0 | 9 | 29 | 130 / 56 / 0 | 0.03 | 13%, load/34 |
| west (12) | 2.32 | 29 | 14 | 1 | 5 | 44 | 132 / 212 / 41 | 0.05 | 53%, west/19 |

| The mean machine | Its busiest kinds of thread, in cores |
|---|---|
| east | `C2 CompilerThre` 1.57, `java` 0.56, `C1 CompilerThre` 0.20, `kafka--raft-io` 0.08, `kafka--raft-i` 0.04 |
| load | `kafka-producer-` 2.70, `light-producer-` 0.32, `light-group` 0.27, `group` 0.20, `watcher-west` 0.20 |
| west | `data-plane-kafk` 0.98, `C2 CompilerThre` 0.42, `ReplicaFetcherT` 0.29, `twinlog-worker-` 0.14, `kafka-scheduler` 0.08 |

| The mean request, ms | A second, on a broker | In the queue | In its handler | Waiting for others | Its answer's queue | Sending |
|---|---|---|---|---|---|---|
| west: Produce | 152 | 96.9 | 2.01 | 479 | 0.63 | 0.15 |
| west: FetchFollower | 153 | 0.63 | 2.17 | 18.9 | 0.48 | 0.50 |
| west: FetchConsumer | 516 | 0.70 | 0.15 | 60.8 | 0.58 | 0.45 |
| west: AddPartitionsToTxn | 143 | 0.67 | 0.30 | 11.6 | 0.37 | 0.05 |
| west: EndTxn | 4 | 1.35 | 85.6 | 159 | 0.85 | 0.04 |
| west: WriteTxnMarkers | 7 | 2.47 | 1.43 | 279 | 0.75 | 0.07 |
| west: OffsetCommit | 23 | 1.61 | 0.37 | 305 | 0.98 | 0.18 |
| west: Metadata | 4 | 544 | 3.13 | 6.00 | 2.76 | 1.14 |

