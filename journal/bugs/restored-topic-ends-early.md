# A restored topic seemed to end early

IDs: admin-3
State: fixed
Found by: a model testing the operator's tools

## How it showed

After `restore-topic`, librdkafka met the end after 0 or 594 of 4,000 records.

## Cause

The renamed log's high watermark began at its start, and on a synchronous link rose only with the standby's new copy.

## Fix

Each replica carries the kept copy's watermark over. Those records were confirmed long ago, and [the standby is not level](restored-topic-lost-losslessly.md) until it has them.
Refusing fetches instead would keep readers out for the whole copy.

By reading, a leader that crashes in the 5 s before Kafka stores its watermarks begins low again.

## Test

`links/restored_topic_is_not_level.py`, which failed before.

## Cost

None.
