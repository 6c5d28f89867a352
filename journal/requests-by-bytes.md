# Bounding a connection's requests by bytes

## The problem

A connection [could have 64 requests waiting](overlapping-requests.md) for the standby. librdkafka sends one partition in each, so at 60 ms it got about 900 requests a second, and its records queued for seconds.

## The choice

The limit is now 64 MiB, which is what 64 of the largest default requests held. Each counts as 16 KiB at least, so 4,096 may wait: each keeps some of the heap, and offset commits wait in the same way.
No limit at all was not built, since `Pushback` bounds only the bytes of writes.

## Runs

One broker a side on an idle machine of 32 cores, 60 ms apart. One librdkafka producer wrote keyed records of 200 bytes to 96 partitions. Three runs of each in turn, with only this change between them. Medians in ms, of the second half of 4 to 10 s.

| Producer | 64 requests | 64 MiB |
|---|---|---|
| Defaults, 2,000 records a second | 7,670 to 7,688, and rising | **74** in each; p99 82 to 84 |
| Defaults, 10,000 | 4,956 to 5,190 | 900 to 1,223 |
| Idempotent, 2,000 | 763 to 837 | 784 to 810 |
| The same with `linger.ms=500` | 691 to 711 | 701 to 705 |

The second row was not traced. Kafka still works on one request of a connection at a time, which is the first suspect.

A wrong guess: we meant to advise `linger.ms` for an idempotent librdkafka. It gained a tenth. With five requests of one partition each, a round of 96 partitions takes 20 round trips, whatever the batches hold. Only fewer partitions for each producer help.

## Telling users

`check` names a producer that has had five requests waiting for 10 s, while its records were over half a second old on arrival (`CappedProducers`). Five alone says nothing, since any busy producer has them.
A Java producer's request must also have 8 KiB, since Kafka Streams gives its records their inputs' times. A client whose clock is behind can still be named wrongly.

`check` also names [a line that loses packets](finding-the-slow-machine.md).
