# `verify` and `quarantine export` against the time of their bytes

At 2 x 48, `verify` compared 110 MB/s and an export took 170 s. The aim is twice the time that stock consumers need for the same bytes.

## What changed

| Command | Cause, from reading and one profile | Change |
|---|---|---|
| `verify` | It fetched one cluster and then the other, on 16 threads | Both at once, on up to 64. One machine cannot take in 2 x 2 GB/s, hence `--share` and `--since` |
| `export` | One thread decoded, encoded and printed, through a character stream | Up to 16 threads encode to bytes, in order, with the JDK's base64 |
| `export` | One broker relayed every piece, and a large range's pieces came one at a time | Pieces come from their leaders, several at a time |

The first guess was that encoding limited the export. It did not: the JDK's encoder cut the command's user CPU for 1 GB from 11 s to 8 or 9 s, and the
wall time did not fall (a shared machine at a load average of 45). Other collectors made no clear difference either.

## Measured

`bench/commands/CommandSpeed.java` with 3 GB in 48 partitions, on 2 x 3 brokers on one 32-core machine. **This is one run, and no comparison:** 0.2.1 did not finish the
script within the 200 s allowed, and its sandbox may still have been running beside this one.

| Figure | Measured | Stock consumers |
|---|---|---|
| A switchover's start and connection, six in a row | 739, 555, 459, 466, 502, 435 ms | |
| `verify` | 3.1 s | 4.1 s |
| `verify`, one cluster 60 ms away | 5.5 s | 3.3 s |
| `quarantine export` | 7.1 s | 0.95 s |

The export misses by far. Its floor is a little unfair, since the consumers are warm and print nothing. The likely cause is that a broker decodes and
re-encodes each piece to check the reader's rights, where a fetch sends the file as it is. That was not profiled.
