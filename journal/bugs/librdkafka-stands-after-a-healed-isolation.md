# Transactional librdkafka producers stand for minutes after an isolation that healed

State: fixed; stock Kafka has it whenever a group's coordinator leaves
Found by: a model testing the fixes of losses in 0.6.0

## How it showed

Six producers of librdkafka 2.13.2 ran transactions with offsets, on following listeners and without SASL. There were 2 x 3 brokers, and the machine's load was 130 to 230.
They gave `send_offsets_to_transaction` 60 s, and repeated it after any retriable error.

| Fault | Stood |
|---|---|
| With a broker of the standby long dead and the link degraded, the writer was isolated for 10 s and healed. Two failovers were rightly refused meanwhile | 3 of 6 |
| A broker of the standby was killed, and the writer then isolated for 10 s and healed | 2 of 6 |
| No isolation: one of the writer's brokers was frozen for 16 s, and another killed | 2 of the other 4 |

Each time the producer's `AddOffsetsToTxn` was stored within seconds of the fault's end, and its offsets never reached the group coordinator's log. So it stands in that call.
Its transaction stays open until its timeout, here 5 minutes, and read-committed consumers cannot pass it. Nothing was lost, torn or doubled, and no Java producer stood.

Of the first three, one woke after 7.5 minutes, as a cluster was killed. The others woke after 10 minutes to the second, five flips later. The rest were not followed to their end.

## Cause

It is [the wait of an earlier bug](librdkafka-pipeline-hangs.md), without a flip. The producer caches its group's coordinator, and that broker leaves its list. It looks for another only when one of its connections opens or closes.
Ten minutes is when a broker closes an idle connection, which fits those that woke "to the second".

It can be forced. Six producers commit once, a broker is stopped, and each refreshes its list before it commits again. The two whose group that broker coordinated stand for the 60 s of the test, on stock Kafka as with the agent.
Their log shows the dropped broker's handle still terminating at the end. The first trials had missed it, probably since a producer is woken by luck while connections still come and go.

## Fix

`StalledOffsets` hung up on such a producer only after a flip. It now also does once a broker has been fenced, and once this broker has its lease back, since a writer without one lists no other broker of its own.
A producer that was already waiting is woken too.

| Other way, not built | Why not |
|---|---|
| Hang up on every transaction that stays open for 2.5 s after its offsets | Slow pipelines would be disconnected for ever |
| Go by the group coordinator's verification, which shows that the offsets arrived | It can be turned off, and comes only for a transaction's first offsets |

## Test

`cases/producers/offsets_after_a_broker_left.py` has the stop, with the real client. `cases/clients/withdrawn_offsets.py` has the hang-up after an isolation. Both fail without the fix.

## Cost

After each such event, a librdkafka producer whose transaction outlasts its offsets by 2.5 s is disconnected once.

## Left

The transaction's coordinator must itself have seen the broker go or the lease lapse. One that started later wakes nobody, unless its cluster has had a flip. Each wait gets one hang-up.
