# An isolated old writer gave clients its stale topics as the truth

IDs: apps-4
State: fixed
Found by: a model testing clients and connectors

## How it showed

A topic grew after the failover. Half of 20 new producers still hashed a key by the old count, and half of the admin clients listed a deleted topic.

## Cause

A writer without a lease took the leaders out of its Metadata answers, and left the topics in.

## Fix

`StaleTopics` tells three kinds of request apart.

| Who asks | Answer | Why not another |
|---|---|---|
| A client that has just sent this broker work for the writer | The partitions without leaders, as before | It knows them already. By reading, Java would keep dialling the old leaders after a hang-up, and prefer them for its next look-up. An error would rebalance its group |
| A Java client in its first requests, for named topics | A retriable error, and the other cluster's brokers | It may know no other address |
| Any other, for topics | A hang-up | |

A client is known by its address, its ID and a correlation ID that has risen.

**Cost:** a new client that is neither Java nor librdkafka must have the other cluster among its addresses, as the manual asks. **Left, by reading:** a client that is still at the old writer, and names a topic for the first time in that very request, hears its old size.
A standby that has lost the line still gives a starting librdkafka client its last view of the writer (`Directions.lastKnown`).

## Test

`cases/clients/stale_topics.py`, which fails on 0.5.0. In the finder's script all 60 answers are now the writer's.
