# Transactional librdkafka producers stand for minutes after an isolation that healed

State: open; seen three times, and not traced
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

## What is known

It resembles [the first cause of an earlier bug](librdkafka-stays-after-an-isolation.md): the coordinator's broker leaves the list, and the client does not look again. That is a guess, since their debug log was off.
The third row suggests that stock Kafka has it too, whenever a broker is fenced. An isolated writer drops its other brokers from the list, and so would give it more occasions.
Neither stock Kafka nor 0.5.1 was run.

New producers with `debug=eos,broker`, which gave the call no timeout, did not stand: 0 of 16 in the second row's very fault, and 0 of 10 in an isolation without a dead broker.
So the next trial needs producers that have been through earlier faults, or that give a timeout.

## What to do

Make a new producer when the call times out.
