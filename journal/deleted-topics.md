# Setting a deleted topic's copy aside

## The problem

In 0.2.1 the copy of a deleted topic stayed in the link until an operator dropped it. A failover then served the deleted
records in place of a topic that had been created again, 1,900 leftovers blocked every switchover, and a rejoin copied a
deleted topic whole into the quarantine, at about three hours a terabyte.

## Options

| | Why not, or why |
|---|---|
| Copy it into the quarantine | The time grows with the size, and the name stays taken meanwhile |
| Hard-link the segments into a side folder | Kafka refuses to start with a foreign folder in a log directory. Nothing would replicate the files, and listing, expiry and restore would each need code on every broker |
| Give the topic another name under the same ID | `TopicsDelta` applies removals by ID after changes, so the new name would go too (read, not run) |
| **Remove the topic and create a successor with its replicas in one batch; each replica hard-links its segments across** | Chosen. The copy is an ordinary replicated topic, and a restore is the same step again |

The successor's ID is a hash of the old one. So the metadata log needs no note for each deletion, which every broker would
have decoded at each recovery point, and a broker that was down finds its folder's new name at its start.

Three things that the files needed:

- The active segment is rolled first, and each log gets an empty one. Otherwise both would write to one file.
- Once Kafka has renamed the old folder for deletion, its links are replaced by empty files. After a crash Kafka recovers even such a log, and would
  rewrite the shared indexes.
- The new log is flushed, which sets its recovery point. Otherwise a crash would have it read whole.

## Groups' offsets

Kafka removes them with the topic, and the tombstones reach the standby before topic sync notices. Holding tombstones back
would have delayed every deletion of an offset. Instead the shadow is read afterwards: a tombstone removes nothing until its
segment has been rolled and compacted.

## A writer that was restored

Absence is no proof of deletion. The first plan was a counter of topic changes, stored on both sides. The stamp by which the standby
detects a restored writer already is one, so the catalog carries that. It rises once a second, so a writer restored to the very second in which it
died is missed. A copy is then set aside wrongly, and can still be restored.

## A surprise

The first test of a rejoin never ended: "the controller did not change orders". Kafka 4.4.0's `ConfigurationsDelta` removes a
deleted topic's settings only if they are in the image that the delta began from. A broker that replays creation, deletion
and a new creation at its start keeps the old topic's settings, while the controller has the right ones. So when asked
for a change that it does not see, the controller now writes every setting of that topic again.

## A first copy and flips

A widened link waited in REJOINING until every added topic had joined the recovery point. It now waits only for a point. A new link
still waits for all, since nothing was protected before and "promotable" would mislead. A switchover still waits for the copy. Opening
the new writer with that topic closed would make it unavailable for hours, and dropping it from the link unasked would strand
clients that follow the link. The refusal gives the time left and the command that excludes it.
