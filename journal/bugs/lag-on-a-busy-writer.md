# Lag runs away on a busy writer

IDs: K9
State: open
Found by: a model testing at full size

## How it showed

At 2 x 48 brokers a new standby lagged 9.5 s at p99, against 2.3 s in 0.2.1.

## Cause

[Found for the refused 0.4.0](../the-writer-paces.md): requests queued on a busy writer, which was taken for a slow line, while the feed kept its fastest pace.
And a record beyond the high watermark that an answer reported caused a new alignment.

## Fix

That release's stream is a new protocol, and is not carried over. Two small changes are: a feed whose answers are late asks at its slowest pace, and a batch that follows on is taken
beyond the reported high watermark. Neither was run at that size, so the bug counts as open.

## Test

`PaceTest` has the first change. The second has none. The lag showed only on 96 machines, so no test here can show it.

## Cost

Light traffic on a slow writer waits up to 15 ms longer.
