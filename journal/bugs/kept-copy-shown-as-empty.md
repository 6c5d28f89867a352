# `link deleted-topics` showed a kept copy as empty

IDs: none
State: fixed where no leader answered; otherwise the figure counts those that did
Found by: a model testing deleted topics

## How it showed

Once, after the standby's restart, a copy with 100 records was listed with 0 offsets.

## Cause

The leaders get a second to say what a copy holds, and a silent one counted as zero.

## Fix

The command shows zero as unknown, and as `null` in JSON. So it does for [a drained topic's copy](drained-topic-is-not-kept.md), which is empty.

## Test

`DeletedTopicCommandsTest`, which fails without it. The silent leader was not staged again, and nothing tests a figure that lacks some partitions.
