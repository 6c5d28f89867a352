# An idempotent retry was stored twice after a failover and a prompt failback

State: fixed
Found by: a model that checked 0.5.1 against its promises

## How it showed

Default producers wrote through a direct listener. The link failed over without loss and was switched back within their delivery timeout. In two of five runs, four of librdkafka's records were stored twice.
The release before had none, but refused 13 to 22 stored records for good.

## Cause

[The cure for that](refused-write-is-stored.md) judged each batch by itself. A stored batch was refused retriably, but the producer's other batches still got `POLICY_VIOLATION`.
At that error a client takes a new epoch and numbers all its open batches anew, in every partition. After the switchover the stored one passed for new.

## Options

The refusing broker must know that the producer has no stored, unanswered batch anywhere. None but the last was built.

| Way | Why not |
|---|---|
| Go by the partition's log | It knows nothing of the producer's other partitions |
| Refuse nothing for good for six minutes after a flip | A delivery timeout can be endless, and a new producer would not hear what is wrong |
| Ask every broker whether a log knows the producer | It needs every broker, and no log that lost power |
| Go by the producer's ID | Chosen |

## Fix

In the batch in which a cluster stops writing a link, its controller stores where the next block of producer IDs begins (`NewProducers`). Only an idempotent producer with a later ID of this cluster's own range is refused for good.
Brokers hold blocks of 1,000 IDs, so one that does not write uses its old block up before it names another producer. If it has not yet heard, that producer only counts as old.

The same kind, elsewhere: a producer with both clusters' direct listeners could have a stored batch on the writer, be refused on the standby, and double it after a flip. Its ID is of the other range, so it is covered too.
So are the two cases that the earlier fix had left. A transactional producer numbers nothing anew, since a refusal aborts its transaction, and is still judged by the log.

**Cost:** an idempotent producer that a flip leaves behind on a direct listener gets timeouts, and `POLICY_VIOLATION` only once it has been restarted.

**Left:** librdkafka also numbers its batches anew when one of them times out, or gets any other final error, as on stock Kafka. A flip that an older controller stored has no note, and is judged by the log alone.

## Test

`cases/clients/stored_write_is_refused.py` forces the moment: the standby is frozen while the batch crosses, and the writer is killed before it thaws.
