# Appending many batches at once can hide an abort

## The problem

In one `wide` drill, of 2.1 million records, a read-committed reader of the rejoining standby got one record of an aborted
transaction: a broken P5. The logs were equal byte for byte. The indexes of aborted transactions were not. For the abort at
offset 711, the writer's replicas had stored the stable offset 712, and the standby's leader 713. The same producer's next
transaction began at 712 and was aborted too.

Kafka stops searching for aborts at the first entry whose stable offset reaches the end of the fetch. It works that offset out
after applying all batches of an append, from the first open transaction of any *other* producer. With one batch an append, as
on a leader, that is right. With many, it can be a transaction that began after the marker. A stock follower can store the same
wrong value, but is rarely read; a standby's leader appends this way all the time, and is read.

## Options

| Option | Finding |
|---|---|
| End each append at a marker | It would slow transactional backlogs, and leave the standby's followers wrong. Not built. |
| Cap the stored offset at the marker's offset plus one | One hook, on every replica. A lower value only makes the search longer. Chosen. |

The first guess was the standby's hold on readers. Comparing the index files ruled it out. `AbortIndexIT` stages the case.

## A truncation that cuts off an abort

In one of seven `torn` drills with two failovers, a read-committed reader of the old writer's direct listener got seven
aborted records at the time of the rejoin. Their abort markers lay in the suffix. The run's folder was gone, so the cause comes
from reading Kafka's `truncateTo`, which has two gaps:

- It cuts the index of aborts first, and finds the open transactions afterwards. A read in between sees neither.
- It looks for the first unstable offset again only if it also lowers the high watermark. A broker that was killed starts with an
  older high watermark, so the stable offset stays too high until the next append. `CutAbortsTest` shows this one on a stock log.

The first guess was the first gap alone. But a leader truncates under the lock that its fetches take, so the second fits the
drill better. `CutAborts` closes both: it looks again after every truncation, and drops a read-committed read that overlapped one.
