# librdkafka's calls for the controller stay with a silent region

IDs: bperm-5
State: open
Found by: a model testing the fixes for following listeners

## How it showed

The writer's region was frozen and failed over. With the manual's settings, `describe_cluster` timed out for all of 90 s, in 4 of 4 clients. The other admin calls followed, and all did when the region was killed.

## Cause

Not traced, nor tried on stock Kafka. With one broker a side the client followed, in 3 of 3 runs. By its source, the client waits for the broker that it last knew as the controller, and asks nobody else meanwhile.

## Fix

None was tried.

## Test

`cases/flips/admin_in_a_silent_region.py`, expected to fail.

## Cost

None.
