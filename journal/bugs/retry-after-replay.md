# A producer's retry that arrived after a replay stored payments twice

IDs: more-9, 0.5.0 K41
State: fixed; open for a producer that retries for over six minutes
Found by: a model testing the causes of other finds

## How it showed

A producer was still backing off when the operator replayed. Its retry then stored all 100 payments again.

## Cause

The log cannot tell a slow producer from a dead one, and the copies are written under another producer ID.

## Fix

A replay of records outside transactions waits until six minutes after the failover, and then reads the log again. That covers librdkafka's default of five minutes
and Java's two. `--producers-done` skips the wait. It waits rather than refuses, so that a script written for 0.3.0 still ends with the records back.

A producer with a longer timeout can still do it (K41). The first two of these were tried with single requests, after a lossy failover.

| Attempt | Finding |
|---|---|
| The replay first fences the lost records' producers in that partition, with a marker of the next epoch | The late retry is refused. But so is an idle librdkafka producer's next record, for good, and it must see only a pause |
| Copies keep their producer's ID and sequence numbers | The retry of a copied batch is answered as a repeat. That of an earlier batch which the replay left out is out of order for ever. Nor could such copies be in the replay's transaction, which guards a key's newer value |
| Count the wait from the rejoin | It would help producers that return with their region, but the manual promises six minutes from the failover |
| The writer remembers the replayed sequences | Not built. It needs a new store for each producer and partition, which every append consults, and does nothing for a producer without idempotence. Written before the copies, it drops the retry of a record that a failed replay never copied |
| Empty batches put those sequences into Kafka's own producer state | Not built. Only a broker can append them, so a replay would need a new call and its privilege. They would also put holes into logs that are not compacted |

## Test

`cases/replay/fates.py` sees that it waits and writes nothing. With a shorter `twinlog.replay.wait.ms` it also sees the wait end, and a retry that came meanwhile left out.
`limits_of_a_replay.py` is the expected failure.

## Cost

A replay just after a failover takes up to six minutes.
