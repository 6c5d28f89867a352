# A share group skipped a new record when two links failed over a second apart

State: fixed
Found by: the whole suite, in one of two runs of `share_group_across_links`

## How it showed

A share group of one link read another link's topic. The group's link failed over losslessly, and the topic's with loss a second later. A new record then took a lost one's offset, and was never delivered.

## Cause

`ShareResets#install` gives Kafka the acknowledged runs, syncs, and then puts them in force. That last step read the runs again. If the lossy failover had opened in between, it found none and deleted their note, which was the only sign that Kafka had them.

## Fix

The last step fails if the runs or the start offsets are no longer those that Kafka was given, and the state is installed again. A second reader found the start offsets missing from the first form.

## Test

`cases/groups/share_state_cut_as_it_arrives.py` holds the thread between the two steps, and fails on 0.5.1. No test stages the race for a start offset alone.
