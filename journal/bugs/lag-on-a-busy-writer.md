# Lag runs away on a busy writer

IDs: K9
State: fixed; [run again](../flips-at-full-size.md) at that size only on a synchronous link
Found by: a model testing at full size

## How it showed

At 2 x 48 brokers a new standby lagged 9.5 s at p99, against 2.3 s in 0.2.1.

## Cause

[Found for the refused 0.4.0](../the-writer-paces.md): requests queued on a busy writer, which was taken for a slow line, while the feed kept its fastest pace.
And a record beyond the high watermark that an answer reported caused a new alignment.

## Fix

That release's stream is ported: the writer paces its answers, and the standby measures only the line. In 0.4.0 it gave 0.65 and 1.5 s at that size, one run each.
Release 0.3.1 had only slowed a feed whose answers were late.

## Test

`WindowTest`, `PaceTest` and `FetchPathIT` have the rules. The lag showed only on 96 machines, so no test here can show it.

## Cost

In 0.4.0 light traffic lagged 4 ms more, and the standby used about 20% more CPU beside 3,000 idle partitions.
