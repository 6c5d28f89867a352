# The manual's Flink steps replayed nothing for a quiet sink

IDs: 0.5.0 apps-3
State: fixed
Found by: a model testing applications and frameworks

## How it showed

No record reached the sink between the failover and its next checkpoint. The steps found no checkpoint, and 50 of 100 inputs stayed without a result.

## Cause

[They](flink-replay.md) took a completed checkpoint for proof that its transaction was sound. One with nothing to flush completes first, and fails at its commit.

## Fix

The steps now go by the producer ID and epoch of each commit that Flink logs as given up, under both naming strategies.

## Test

`FrameworksIT` follows the steps with a busy sink. The quiet one ran by hand, and each of 100 inputs had one result.

## Cost

None.
