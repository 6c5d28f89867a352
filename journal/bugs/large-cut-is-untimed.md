# A failover during a long catch-up may take over 60 s

IDs: K37
State: open
Found by: a model testing release 0.3.0 by reading its code and journal

## How it showed

`system-tests/by-hand/failover_in_a_catch_up.py` kills the writer once the standby has copied 6 GB of a larger backlog of transactions, and fails over with `--accept-loss`.
It has 12 partitions of two replicas on 2 x 2 brokers, 60 ms apart, which share one disk and 32 cores. Each row is one run, timed from the kill.

| Backlog | Cut off | Ranges held as files | First partition takes a write | Last | All in the quarantine |
|---|---|---|---|---|---|
| Even | 4.5 GB | 12 of 12 | 9.5 s | 9.5 s | 64 s |
| Its first transaction waits for a deeper partition (`BEHIND=1`) | 6.4 GB | 8 of 12 | 13.5 s | 41.0 s | 75 s |
| The same with less, at a load average over 200 | 1.5 GB | Not counted | 10.5 s | 35.7 s | 65 s |

Every partition was cut at the same transaction, and the quarantine counted at least the records that were dropped. No run passed 60 s, but at the second one's pace about 10 GB would.

We had guessed that an even backlog would cut off little. It cut off three quarters of what had been copied. Whether one partition lagged or the recovery point did was not looked at.

## Cause

A partition opens only when what it drops is safe. If the cut has been moving through full segments, up to one segment is copied on the broker first. With too few replicas to
[hold the range](../large-cuts.md), it is stored at about 100 MB/s. Such a partition is listed under `pending`, holds up no other, and opens by itself.

Four ranges took that slow way although no broker of the standby was down. Their logs were not kept. By reading, `HeldRanges` asks each follower once,
and one that is still short of its leader's end refuses, which is likely in a catch-up.

## Fix

None. Opening first would put the only copy of acknowledged records at risk. A smaller `segment.bytes` bounds the first case. A lossless failover cuts nothing off.

Left to try: ask a follower that is short again, for as long as storing the range would take.

## Test

None fits the suite: the verdict would be the speed of the machine's disk. `LargeCutIT` checks that a large cut does not wait for the quarantine.
