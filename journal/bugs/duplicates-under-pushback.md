# Producers without idempotence stored duplicates on a full line

State: traced; Kafka allows it
Found by: the model that wrote [the rule](../pushing-back.md)

## How it showed

Ninety librdkafka producers with `request.timeout.ms=6000` sent 144 MB at once over 3 MB/s. Of the 45 without idempotence, 4, 1 and 8 had duplicates in three runs.

## Cause

The third run logged each batch. Every duplicate was a batch that had been appended, had no receipt within the 6 s, and was answered with `REQUEST_TIMED_OUT`, which says that it may be stored. The counts matched exactly for all eight.

The suspect had been a held write that is dropped with its connection. 450 batches were lost with a connection, and none was stored twice.

## Fix

None. Such a producer may write twice after any timeout. A partition's turn on a full line can be over 6 s away; the default timeout is 30 s, and was not run.

## Test

None.
