# Tears: what an unclean election excuses

**Problem.** The writer's own unclean election loses acknowledged records, and the promises allow that. The checker first
excused by time: all that was written during the fault, all that any reader did from 5 s before it to 15 s after, and every
fatal client error meanwhile, in every partition. That is about a minute of a drill in which P3 and P5 went unchecked. An
election just before a failover could not be checked at all, since the failover would fall inside the window. One allowance,
for the pipeline's whole backlog, had been added for alarms that nobody traced.

## Where the evidence comes from

| Option | For | Against |
|---|---|---|
| Infer the tear from which acknowledged records are missing | Needs no disks | Circular: whatever is missing is excused. Lost markers are invisible, and after a failover the final log may hold either history |
| The brokers' log lines, or `twinlog history` | Cheap | The first is prose; the second is what is being tested |
| Compare the replicas' segment files while every broker is down | Exact, independent of the product, and shows markers | Only in a sandbox |

We took the third. Only that one was built. A partition's tear is the range in which the elected replica differs from the
others, with the transactions that have a record or a marker there. A marker names only its producer, so it is counted for
that producer's latest records. An election on other machines has no tear, and is still limited only by time.

A torn transaction is left out only in the partitions where it is torn, and must be whole in the rest. Fatal client errors are
no longer excused by time, only for [one kind of timeout](checker.md#transactions-that-time-out-in-two-elections). The only ones had been light groups whose offset lay beyond the log, which is now an event of its own.

## The pipeline's alarms

The pipeline now records which input each result is for. To bring the old alarms back, we slowed it to four inputs a second a
member, so that it was about 20 s behind at an election. 29 inputs ended with no result, and 16 of them had been acknowledged 19 to
23 s before the fault began, which is what the time window could not explain. The disks showed all 29 to belong to transactions
that the election tore in the output partition, while their offsets stayed committed. So the alarms were Kafka's own loss, but
the allowance had covered the whole backlog of some hundreds of inputs. It now covers only those.

In two earlier tries the slowed member on the first transaction protocol never caught up. In the one examined, the election had
taken its last batches, and it was refused as out of sequence and aborted, about 600 times. Kafka's Java client starts a new epoch only if that
error comes before it has asked to commit. With a `flush` before the commit it recovered. The unslowed pipeline has not shown this.

## What the narrow rules found

| Alarm | Verdict |
|---|---|
| A standby had served records that an election discarded, and they were not in its quarantine | Its cleaner had come first. It then also emptied those copies, and a failover a second later left 7 of 12 compacted partitions closed. We first stepped round this as a documented limit; the product now leaves the standby's last hour uncompacted, and both exceptions are gone |
| Light groups resumed 2 s before their last acknowledged commit | Not a torn `__consumer_offsets`, as we first guessed: the replicas' logs were equal. After all replicas crash, Kafka answers an offset fetch from the checkpointed high watermark, unless it asks for stable offsets, as stock consumers do. Light groups now do |
| A light group started over although its commit was in range | A later commit had timed out, was stored, and lay beyond the log. Failed commits are now recorded |
| A failover dropped records of partitions without transactions | It listed the discarded history, which it was still dropping. Allowed where the range starts in a tear |
| The standby showed a discarded commit 28 s after the first of two elections | It had been cut off until the second was over, and truncated 0.2 s later. The two now count as one in time |
| Transactions hung, and hid later ones | Kafka's own: the marker was in the tear, and the load ended before the producer wrote there again |

## Errors in node logs

The same question applies to the list of errors that stock Kafka logs. Limiting them to the time of a fault was rejected, since
a starved machine produces them at any time. They are limited by Kafka's exact words, by who logged or threw them, and some by
the kind of fault. The exact words at once caught a new refusal of the agent's that a looser pattern would have hidden.
