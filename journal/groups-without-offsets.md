# Where a member resumes if its group has no offset

## Problem

A group that began within a failover's loss is unknown to the new writer. Its members join again, are told "no offset", and ask the leader for the latest offset. By then the producers have sent all that
they had held through the outage. In release 0.3.0, Java and librdkafka skipped 1,000 of 1,000 such records. A dismissed member did the same in each partition where it had never committed.

The right answer is the log's start under `earliest` and the cut under `latest`, and the coordinator is never told which is set. [The first attempt](dismissing-members.md) stopped there. But the *leader* is told:
the reset is a ListOffsets for one end or the other. What the leader lacks is that the asker is such a member, and the coordinator knows that.

## Options

| Option | Verdict |
|---|---|
| Answer the OffsetFetch with the cut, or with the log's start | One of the two settings skips its backlog, or processes days of payments again |
| Hold a group's start until it has crossed | No group could start while the standby is away. It would make a standby's outage the writer's |
| Adopt the returning member | Its heartbeat names no subscription. At the next rebalance librdkafka, which commits only what it has delivered, resets after all |
| Answer with an offset out of range, which the leader recognises | Exact, but the false offset reaches the application, and frameworks keep it as their base |
| Answer everyone's "latest" with the cut for a while | Streams and Connect would stop restoring short of the end |
| The coordinator tells the partition's replicas whom to expect, and only then answers | Chosen |

Only the last was built. The others were weighed by reasoning.

## The rule

The two requests share nothing but the principal and the client ID. The address was left out, since a NAT may give each connection another, and a miss is a skip. A false match costs less: a client of the same name, which is
not reading that partition, is given an end that is too low until the member fetches. librdkafka's default ID is the same everywhere, so namesakes are common. Hence a debt is ended only by a connection
that asked and then fetched, and two members of one name hold two debts. Tools and monitors are no members, and incur none. A client that fetches on another connection than it asks on is covered for 30 s.

All replicas are told, and the answer waits for the leader's confirmation. So an election between the two requests costs nothing.

## Which place

The cut is right for a member that began within the loss. One that began at 100, with 20 mirrored records unread, needs 100. So a writer now always notes where a partition ended when it first tells a member "no offset". That costs a
new group one call to each leader and one write. The notes cross in the offsets log, ahead of the commits that wait for their causes, and go when the group is empty.

A group that has never committed gets the cut instead. It may have read for weeks, and the failover [keeps its members](own-positions.md) anyway.

## For how long

A group whose members died with the region looks exactly like a new one, so new groups get the cut too. That must end, or a group made next month would read a month. It ends after five minutes, Kafka's default
`max.poll.interval.ms`: a member that stays away for longer is expelled by stock Kafka too, and skips there.

## What is left

A note that had not crossed, while later records had. The member then gets the cut, and skips what it had yet to read below it. Only waiting for the standby would close that.
