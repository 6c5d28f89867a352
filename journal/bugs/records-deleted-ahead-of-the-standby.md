# A deletion of records was shown before the standby had it

IDs: keeps-3, in a form of the fix
State: fixed, but for Kafka Streams' purges and a writer whose controller is away
Found by: a model that read release 0.5.0 for further breaches of its rules

## How it showed

Behind a cut line `DeleteRecords` was not answered, but the writer showed the new start at once. A lossless failover takes that back. By reading, a consumer that it had reset could commit past records that then return.

## Cause

The writer deleted first, and only the answer waited.

## Fix

The standby stores the start before Kafka gets the request (`EarlyStarts`), [as for a topic](../the-standby-deletes-first.md). Holding the reads instead would have needed a memory that an election loses.

A model testing that fix had the writer die after the standby had stored the start. The writer returned with the records, and a later switchover deleted them. The first mend took such a start back at a new leader, or after 75 s.
That left a plain switchover: its fence refused the requests that were waiting, and the new writer then deleted offsets 59 to 66 all the same.
The standby now asks the writer's leader what it has applied or still has under way (`UnappliedStarts`). It does so every 2 s while it hears a lower start, and before a switchover's cut.

That left a line that is cut just after the standby has stored a start. The request timed out, the writer went on serving the records, and a lossless failover deleted them. The standby cannot tell that from a writer that applied it.
So once a request's own timeout has passed, the leader serves no application below that start, and lists no offset below it (`TimedOutStarts`). It goes on asking, and applies the deletion when the standby has it or the link has degraded.
Taking it back instead would need proof that no call is still on its way.

At first only that leader remembered it, so a new leader behind the same cut line served the records again, and so did a follower. The leader now stores such a start in the writer's metadata (`WithheldStarts`).
Every broker withholds by that note. A new leader takes the deletion up if its log has the same epoch just below the start, and otherwise drops the note.

At first it was stored only once the request had timed out, so a leader that died before that left none. It is now stored before the standby is asked. The leader that stored it goes on serving until the timeout, and removes it if the request is refused.
Kafka Streams' purges keep the late note. Each would cost two more changes of the writer's metadata, which every broker must read, and they delete only what their application has done with.

**Left:** if the note cannot be stored within 5 s, the request goes on without it, as Kafka needs no controller for it. A client from before Kafka 2.3 is still served.

## Cost

Each such request takes one more round trip and one write to the standby's metadata log. Any but a purge also waits up to 250 ms for its note, and all of a broker's notes in that time are one write to the writer's. That was not measured. With `--degrade-after never` it frees no disk while the standby is away. Readers of those records wait meanwhile. A switchover that meets such a request takes one more round trip, or 2 s if the old writer has fallen silent.

## Test

`links/changes_wait_for_the_standby.py`, which used to require the new start behind the cut line. `links/writer_dies_in_a_deletion.py` has the purge that is taken back for a new leader, and the deletion that it takes up.
`links/switchover_refuses_a_deletion.py` fails without the question at the cut. `links/timed_out_deletion.py` has the withheld records, and `by-hand/stored_deletion_times_out.py` the same once the standby has stored the start. The first of those two also restarts the writer.
