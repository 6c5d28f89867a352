# A producer's retry that arrived after a replay stored payments twice

IDs: more-9
State: fixed
Found by: a model testing the causes of other finds

## How it showed

A producer was still backing off when the operator replayed. Its retry then stored all 100 payments again.

## Cause

The log cannot tell a slow producer from a dead one, and the copies are written under another producer ID.

## Fix

A replay of records outside transactions waits until six minutes after the failover, and then reads the log again. That covers librdkafka's default of five minutes
and Java's two. `--producers-done` skips the wait. It waits rather than refuses, so that a script written for 0.3.0 still ends with the records back.

A producer with a longer timeout can still do it. To stop that, the writer would have to remember the replayed sequences.

## Test

`cases/replay/fates.py` sees that it waits and writes nothing. With a shorter `twinlog.replay.wait.ms` it also sees the wait end, and a retry that came meanwhile left out.

## Cost

A replay just after a failover takes up to six minutes.
