# Four wrong answers that 0.3.0 left in the manual (partly not in the product)

This is about the shelved 0.4.0, whose code is in commit be8603d1. Its fixes were made again for 0.3.1, some differently; [bugs/](bugs) has each as it stands.

Each was staged on real processes. Two are gone, one is gone for transactions, and one cannot be prevented by any answer.

## Connect's config topic

The leader of an exactly-once Connect cluster writes its config topic with a transactional producer. That is idle at a failover, so its next transaction fails. Connect 4.4.0 then closes the
producer, and makes another only if the write went through its own wrapper. A restart request does not, and it is the first thing that an operator sends after the tasks have failed. Every
later change then failed until the worker was restarted.

I had concluded that only success avoids that path. But the leader also makes a producer whenever a rebalance ends, and a broker can start a rebalance.

| Option | Verdict |
|---|---|
| Let the transaction succeed. The topic has one partition, and under transaction version 2 a first batch has sequence 0, so nothing of it can have been lost | Not built. It does not cover a request that is under way at the failover, nor version 1 |
| Rebalance every Connect group at the failover | Useless: the producer is not closed yet, so the leader keeps it |
| Rebalance the group once a write of `connect-cluster-GROUP` has been refused | Chosen. The leader writes and rebalances on one thread, so the order is certain |

The first request still fails, as Connect's own message allows. The client matrix sends a restart request every second, and requires both a refusal and a later success at each failover.

## Offsets of a link that is deleted in mid-rejoin

A rejoin overwrites the old transactions early, and aborts their offsets only once it has read the new writer's groups. Deleted in between, the link left the offsets pending with no transaction
to end them. In `UsedStandbyIT` the group's consumer then timed out after 60 s. The removal now has a step for them. To abort them when the transactions are overwritten would have been one step fewer,
but a writer that takes its link back needs them until the new writer's mark is read.

## A producer that was idle on the standby

Both clusters issued its ID before the link. No connection shows it, and installing the agent restarts the brokers, so this is the ordinary state of a quiet producer.

**With transactions** the coordinator knows it. My first test passed without any fix: a new standby marks its IDs as an old writer does, so one that sleeps until a flip must abort and gets a new ID. The hole is the producer
that wakes in between, on its own cluster's topics, which erases the mark. After a flip its markers would end the other producer's transactions. `link create` now fences every idle ID of the old range.

| Option | Why not |
|---|---|
| Refuse the link, and name them | IDs outlive their producers by a week, and Flink leaves one for each checkpoint |
| Make them abort, and give them a new ID | That needs the softened errors of a promoted cluster on one that has never flipped. Running producers must restart as well |

**Without transactions** nothing can be done before it writes:

1. Kafka stores nothing when it issues such an ID, and a producer that has closed its connections sends nothing. So a standby whose producer sleeps and one whose producer has exited are in the same state. To refuse both would refuse every used cluster for good.
2. When it wakes, its batches have the same fields as those of the writer's producer. Client IDs and hosts are no identity: both default to `producer-1`, and change with a proxy or a rescheduled pod.
3. No error makes it take a new ID. Java's and librdkafka's raise their epoch by themselves.

What is left is to keep every answer true and to say who they are. A batch that looks like a retry is compared with the stored records, so none is acknowledged and dropped. The one with the lower epoch has its sends fail.
Telling it "unknown producer" would make it go on, but it would renumber a batch whose first copy may be stored. `check` names the two while both write to one broker under different names, and restarting either ends it.

## A take-over that a failover lost

Z holds an ID. In history A nothing else happens. In history B an instance S starts on the old writer and fences Z, and that record does not reach the standby. The region is then lost.

The new writer has the same logs in both. Z has sent the same requests in both, if it was idle or cut off meanwhile, and S has sent none yet. So Z gets the same answers in both. In A it is the only instance, and must be able to abort and go on.
Therefore it goes on in B. To wait for S would take a bound on how long a producer stays idle, and there is none. To fence everybody breaks A, and gains nothing in B if Z's application then makes a new producer.

So only the old writer can prevent B, by not answering S until the take-over is stored elsewhere:

| Where | Why not |
|---|---|
| On the standby | No transactional producer could start while the standby is away. With a time limit it fails exactly when a line is cut before the loss |
| On the standby or the witness, as a lease is granted | Not built. It would hold with one site lost, but makes the witness a store of all starts, which must survive its restart. Its safety now rests on no disk |

What Z does in B is what it could have done on one cluster, had S started later: the two never commit in turn. S fences Z as soon as it arrives, with its higher epoch. That is also the first moment at which
anybody can know, and the new writer then writes `late-take-over` into the history and has `check` name the ID. Two things protect an application. On zero-loss topics, S's first commit is acknowledged only when the standby has
the transaction log up to it, so a lost take-over has no effect that anybody saw. And offsets that are sent with the consumer's group metadata are refused unless Z is the partition's owner.

The coordinator remembers in memory whom it renewed. If it moves between Z's arrival and S's, S is fenced instead, and one instance is live either way.
