# `lost` and replay guessed what had become of a record

IDs: accounts-1, accounts-2, accounts-3, accounts-4, accounts-5, accounts-6, history-6, more-11, core-4, bgroups-3, K18, 0.5.0 K28
State: fixed; open for two payments that are equal down to the millisecond of their timestamps
Found by: a model testing `lost`, reports and replay, and one testing random load

## How it showed

`lost` said "complete, 0 gone" with 100 payments gone, and no replay put them back. Other runs wrote 100 to 20,000 payments twice, or left a compacted key with its
older value.

## Cause

- A retry was known by key and value, and under `LogAppendTime` by nothing else.
- The search ended at producers' timestamps, and did not notice that retention had removed what it looked for.
- "Replayed" was a note on the holder. No failover voided it, and a purge, a restore or an overtaken replay erased it.
- A copy was known only to its own range, so to any other it was a newer value.

## Fix

A copy carries its original's `Name`, and keeps it when it is lost and replayed in its turn. One scan of raw batches, from the cut to the end, decides
each fate (`RangeReplay`, `Lookalikes`). Without evidence a record is doubtful, and only then does a note count, if only switchovers have followed it. Notes merge.
A copy by 0.3.0 is known by its `twinlog.replay` header, offset and timestamp.

The first version paid twice where a topic that had never crossed was made, replayed into, deleted and made again: the empty log passed for whole. The note now keeps
the ID of the topic that it first wrote to.

The scan reads uncommitted and follows the markers itself, since a read-committed one would wait for every application's open transaction.

One rule is a judgement: equal key, value, headers and producer's timestamp count as a retry even from another producer, since an application's own repeat looks
so. A timestamp that was taken before the failover, on a record that arrived after it, is the evidence. One that the application has rounded, such as a booking day, is none. So since 0.5.0 such a record is doubtful
if all of its producer's lost timestamps in that partition are whole seconds. A producer with one lost record meets that by chance once in a thousand times, on the safe side.

Calling every such repeat doubtful was rejected. Each retry of a producer that is not idempotent would make `lost` incomplete, and `--write-doubtful`, given for other records, would pay those twice. Two payments that
are equal to the millisecond leave the same bytes in both logs as a repeat does, and still pass for one.

A narrower rule was then built and run (0.5.0 K28): doubtful only if the lost record's producer was idempotent, and the lookalike has another producer ID. No library's own retry looks so.
But an application that starts again and repeats its work does. In `fates.py` all 3,000 resent records became doubtful, and `lost` and the replay ended with 1.
The replay still left the twin out, and `--write-doubtful` would have paid the 3,000 twice. So it was taken out.

## Test

`cases/replay/fates.py`, `replays_across_failovers.py` and `cut_off_twins.py`. `RangeReplayTest` runs 1,000 seeded histories of payments, retries, failovers and replays.

## Cost

`lost` and `replay` read each affected partition to its end. A copy has a second header of about 100 bytes. Once retention has passed the cut, `lost` is incomplete
and a replay needs `--write-doubtful`.
