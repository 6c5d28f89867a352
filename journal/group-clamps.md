# Never serving an offset beyond the cut

## Problem

A group at 1,000 on a log cut at 900 silently skips a hundred new records. In the client experiments that preceded the
design, 7 of 16 running consumers committed their stale offset to the new writer before they found the truncation, and
librdkafka skipped from such a commit even when it had an epoch. The options below were weighed by reasoning; only the chosen
ones were built.

## Knowing that a coordinator has settled

A coordinator that loads after the flip must not serve unclamped offsets, and must not settle twice either: that would
put the old writer's offsets on top of new commits.

| Option | Why not |
|---|---|
| Open the link only when all coordinators have settled | One offline partition of `__consumer_offsets` would hold up the whole failover |
| List the settled coordinators in the link's state | Two logs with no order between them: a crash between the two writes settles twice or never |
| A record of a new type in the offsets log | Kafka without the agent would meet a record that it does not know |
| A tombstone with a reserved key | Compaction removes it |

Chosen: an ordinary offset of a reserved group, written after the records that it vouches for. It had a use that was not
planned. It travels in the shadow, so a rejoining standby can tell when its ledger has reached the new writer's
generation. Without that it would first have replayed that cluster's old offsets over its own.

## Stale commits across several flips

The stored cuts describe only the last flip. After a failover at 900 and a switchover at 1,100, a stale 1,000 is
below the cut. Keeping every failover's cuts would grow the metadata by one entry a partition each time. The leaders
already hold the answer in their epoch histories, so the coordinator asks them, and caches the answer for the generation.
It asks only when the commit's generation ended in or before a failover and a later one wrote to that partition. Meanwhile
the commit gets `COORDINATOR_LOAD_IN_PROGRESS`.

## Commits with no epoch

These cannot be decided: 1,000 may count lost records or new ones. Clamping always would hold a healthy consumer at the cut,
and never clamping breaks the promise. Up to release 0.2.1 they were clamped until the client showed that it read here.

The first rule ended after five minutes, and trusted any client that was still advancing ten seconds after its first stale commit.
Both could skip under default settings: a consumer that commits `offset + 1` after each of 500 slow records is still on its last poll
after ten seconds, and one that uses `assign()` may sleep for any time. Each mistake was corrected by the client's next poll, so it took a crash in
between, but a failover is when applications get restarted. Now advancing counts only after five minutes, and a committer that is no member stays
suspect until the next flip. Members are spared that, since one that does not poll is removed, and a new coordinator would otherwise hold every idle
partition's first commit. The price: a client that seeks and never fetches offsets shows lag for five minutes, not ten seconds. What is left: a last poll that
takes longer than five minutes and commits as it goes. Asking each leader whether the client has fetched there would be exact, but puts work into every fetch.

## Membership and the connection

That rule knew a client by its ID and host, and it guessed wrong both ways. It missed every OffsetFetch below version 8, so seven libraries had commits acknowledged and not stored for five minutes.
Sarama repeats the epoch that it fetched with its offset, and was held at the cut for good, even after a switchover.

Since a failover now [dismisses members](dismissing-members.md), a member has joined here, and is believed whatever its epoch. Any other sender is believed if its connection has read the group. The
stored offset is the durable part: once it is past the cut, a new coordinator doubts nothing there.

| For a stranger's commit past the cut | Verdict |
|---|---|
| With an old epoch: refuse it | Java's `assign()` with `commitSync()` would throw, though it finds the truncation by its next poll. It is lowered, since its own epoch shows it stale |
| With none: lower it | Changes the commit of an admin tool that is up to date |
| With none: store it | The group skips if the client stops before its next commit |
| With none: refuse it until it has advanced, or for a time | A client that works through its last poll advances too, for any time |
| With none: refuse it until the connection reads the group or goes back | Chosen. The error is a dismissed member's |

The price falls on a client that never reads its offsets, such as Flink's source: its commits fail, visibly, until someone resets its group. Ending the doubt at the next flip would spare it that, but a consumer that idles through a failover and its failback would then skip.

A group with no offset was at first not doubted, so that such a job could start. That protected less than release 0.2.1, and it is the very state of a group whose commits had not crossed yet.
It is now doubted for 0.2.1's five minutes. Doubting it for good would lock out every new job that never reads its offsets. Three things had to go with that:

- A refused member joins again, and with no offset `latest` skips. So a member's first commit stores the cut, and only its next is refused.
- A producer's connection never reads the group, so a member's transaction without an epoch is believed once any connection has.
- Kafka's tool is told that a new group does not exist, and then sets its offsets. That answer counts as having read the group.

### Without the five minutes

After those five minutes a stale first commit was stored, and a consumer that uses `assign()` may sleep for longer. From 0.4.0 the doubt has no end in time, so a group with no offset is treated like any other.
Simply dropping the timer would have been wrong for members: one that had reconnected would have had its first commit lowered to a cut of months ago. So the settlement notes the partitions of the members that it keeps, and only those are doubted.
Their commit still stores the cut, but they are now told that it failed.

The price is the one above, for new groups too: a job that never reads its offsets needs one reset. Ending the doubt beyond the old writer's log end, as the rejoin finds it, was considered. But that end may be too low after a loss of power,
and is unknown after a rebuild.

## Groups without offsets

A failover used to dismiss the members of a group that had no offsets yet, since nothing showed that they give epochs. They rejoined,
found no offset and went to `latest`, past whatever had been written meanwhile. They now stay, and keep their own position.

For a group whose members had not arrived either, answering with the cut was considered and dropped: it makes an `earliest` group skip.
Answering with the log's start never skips, but makes a `latest` group process days of payments again.

A dismissed group also looked to Kafka like one that never had members, whose offsets expire counted from each commit. A partition that had been
idle for a week could lose its offset at the first clean-up. Expiry now waits one retention period after a failover.

## The lease before the acknowledgement

Checking in the response hook would have needed to remember how each request was admitted. A coordinator's result can
carry a future that Kafka completes just before it releases the response, so the second check hangs on that.

## A partition that is cut late

Two of 30 small chaos drills had stock groups re-read a partition from offset 0. In the one traced, a paused broker had left
the partition pending, the link opened, and the cut came 0.5 s later. The consumers read offset 0 within 60 ms of it. The
likely order: they checked their position against the uncut log, passed, fell out of range at the cut, and reset. With
`auto.offset.reset=latest` that would be a skip. A pending partition now answers a consumer's position check with a retriable
error (`UncutPartitions`). `GroupRacesIT` stages that order by holding the cut at a breakpoint.
