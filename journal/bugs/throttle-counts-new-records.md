# A partition with more traffic than the throttle never caught up

State: fixed
Found by: a model trying release 0.3.1 as a buyer

## How it showed

A throttle of 1 MB was left from a first copy. A partition with 1.5 MB/s fell behind at a restart, and `loss_ms` rose to 31.6 s and on.

## Cause

The limit counted every byte of a partition that was behind, its new records too.

## Fix

A copy takes as many offsets free as its source has grown by since their alignment (`Growth`). So a backlog shrinks at the limit, whatever the traffic.
Naming the throttle in `check` was not built, since it would leave the loss growing.

## Test

`GrowthTest`, on a model of the feed. The fault was not staged again on brokers.

## Cost

A backlog that arises while a copy stays aligned, as from a burst, is not throttled. Offsets stand for bytes, so small new records free as many large old ones.
