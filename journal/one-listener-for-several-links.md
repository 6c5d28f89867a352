# One listener for several links

## The problem

Two trials as a platform team ranked this first. Nobody moves 3,000 groups in one change window, and applications share topics. A second link needed a listener of its own,
and its clients could not even read the first link's topics. A throwaway patch of 140 lines had shown that stock clients can work with leaders in two clusters.

## What is built

[The manual](../docs/links.md#one-listener-for-several-links) has the rules, and [the contributors' page](../docs/contributing/moving-clients.md#a-listener-of-several-links) the classes.
It waits only for protocol 7. It was behind a setting until [a lossy failover led back another link's groups](bugs/groups-of-a-neighbouring-link.md).

`Duty` and `Followed` are made once for each metadata image. Only the fence and the listener read `Duty`. The other packages still ask the link's phase.

## Decisions

None of the rejected options was run, unless it says so.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which link has the unnamed IDs and the users? | The one without `--transactional-ids` | The first by name: a new link `cards` would take them from `main`. The first to join: an order that both clusters must store, and keep through a replaced region |
| What does a standby say of a topic whose writer it cannot hear? | The last known leaders, if their epochs are in the writer's band | "No leader, no epoch", as designed. Clients take an answer without an epoch over what they know, so behind a cut line each cluster would stop the other's topics |
| And if it knows none, or a flip is under way? | No leader, under the first epoch of the writer's band | The same. This epoch is never above the writer's, and a client that knows better ignores it |
| How does a client leave a broker that cannot help it? | A connection is closed if it asks in vain twice with no work between | Closing any connection: it may carry a write without idempotence for another link |
| Fetch sessions | They end whenever the set of served links changes | Editing answers alone: Kafka never mentions an idle partition, so a deposed writer would keep its reader |
| Which controller is named while the writers differ? | Either cluster's, at random. Java asks again after `NOT_CONTROLLER` | The home's: no other link's topic could ever be made. Forwarding: the other cluster would see the wrong principal |
| A description of two links' topics | Answered from the copies, with the writer's leaders | Refusing it, as a change of two links is: `kafka-topics.sh --describe` would never work |
| When is a lossy failover of one link refused? | While any link of its listener is written elsewhere, unless the order is for all links | Only while that writer is alive: a dead one returns, and goes on with offsets past the cut |
| Where is a transaction across links refused? | As its request arrives, on every listener | At its coordinator, as for links that share nothing: a write of version 2 reaches the wrong cluster's coordinator, which does not know the ID |

## What was run

`cases/clients/one_listener_for_two_links.py` runs Java, Streams and librdkafka through a switchover of one link, a cut line, and a region's death with the writers apart. It has passed with one broker a side, and once with three.
`cases/groups/lossy_failover_beside_a_shared_link.py` left a group at offset 200 with the cut at 100, when commits were judged only by the group's link.
Before other links' groups were dismissed, it showed three more such commits, and two groups that skipped 100 and 300 of 300 records. The two cases took 194 and about 150 CPU seconds.

**The drill,** `two-links`, gives each link the whole load and the whole check, on 2 x 3 brokers. Every other group is in the link that does not have its topics.

| Run | Result |
|---|---|
| The profile, seed 1 | Every promise held through both switchovers, the loss of west under each link, and of east under both. **The replay failed:** its transactional ID belonged to the home link. It is now no link's |
| Secured, with a lossy failover beside the other link | It hung at first, since the second link had `--principals ''` and so no grant reached its topics on the standby. With the default, every promise held |

**Pauses.** `by-hand/flips_on_a_shared_listener.py`, on 2 x 3 brokers 60 ms apart, on a busy machine, one run. Each figure is the longest that any client of that kind stood still, in seconds.

| Step | The link that moves: writes; transactions | The other link: writes; reads; transactions |
|---|---|---|
| No flip | | 0.2; 0.1; 0.5 |
| `cards` to west | 1.1; 1.8 | 0.1; 0.1; 1.0 |
| `main` to west | 1.7; 2.1 | 0.1; 1.0, by a group of `main`; 2.0 |
| `cards` to east, after a rejoin | 0.8; 1.1 | 0.1; 0.1; 0.7 |
| Both to east at once | 0.6; 1.4 | |
| Both fail over from a dead east, with the lease | 4.1; 4.6 | |
| `cards` fails over from a frozen east | Over 10 | 1.1, as its link degrades; 1.1; 1.3 |

A second run went to its end, and lost, doubled and skipped nothing. It also deposed a live writer of one link: that link stood still for 4.9 s, and the other's writes for 0.1 s and its transactions for 0.4 s.
After the failover from a frozen region, the last client took 114 s to go on. Nothing called them out of it yet.

**The other link's transactions** stood still for up to 1.5 s more than usual in the first run. In the second, four switchovers gave 0.7 to 1.0 s, against 0.8 to 1.4 s with no flip. In a drill at a load of about 100, the longest commit took 2.8 s against 0.6 s.
The logs show one cause. Both links have one `__transaction_state`, whose leader epochs are the coordinator epochs in markers, and so must pass the other cluster's before a promotion.
A switchover of the link with the highest generation raises them on the old writer, which still writes the other link. Kafka then drops the markers under way, loads every coordinator again, and restarts the followers' fetches.
The loading took 14 to 68 ms, with nearly empty logs. The rest was not timed, and no run was on an idle machine. A switchover of the lower link loaded nothing there.

| Cure, by reasoning | Why not |
|---|---|
| Raise them only at the next promotion | That moves the reload into the flipping link's pause, and the other link still feels it once for each round trip |
| Give the loaded coordinator its new epoch, with no reload | Kafka compares that epoch in every pending append and marker, and drops those that differ. Only its reload sends them again |

**By hand,** once: `link alter` gave an existing link the listener, and equal node IDs were refused. With the writers apart, librdkafka listed both links' groups, and its producers had 6 of 6 topics created. Of its 20 requests to create a topic, 8 ended in a transport error.

**A pair with one link is no slower.** `twinlog bench` on an idle machine, 2 x 3 brokers, 60 ms, 192 partitions and 20 MB/s, three short runs of each in turn. Flips were not timed.

| | 7c84a0d3 | f42b3781 |
|---|---|---|
| A write, p50, ms | 107.1, 98.0, 98.9 | 98.1, 98.3, 96.0 |
| Its p99 | 180.5, 151.7, 153.5 | 151.0, 148.0, 147.4 |
| A transaction, p50, ms | 266.8, 254.1, 262.5 | 258.5, 249.0, 250.1 |
| The writer's cores | 4.68, 4.24, 4.69 | 4.47, 4.18, 4.01 |

**A trap.** `Listeners#followed` gives a write's or a fetch's *home* link. `FirstBatches` took it for the write's link, and relayed nothing for the others. Code about partitions must use `Listeners#of`. That mend has no test with two links.

## Left, worst first

1. Nobody else has tried to break it. `CoordinatorSimulationTest` has no opposite writers. Not run: the drill with faults in its flips or with librdkafka, old clients, franz-go and Sarama, Connect, the refusal of an automatic failover, a replaced region, and a pair of mixed releases.
2. A switchover can hold up the other link's transactions, as above. With many transactional IDs the reload is longer.
3. A rehearsal's clone lacks the links that its cluster writes, so an application that uses both regions' links cannot be rehearsed whole.
4. librdkafka's admin client does not repeat a request that reached the wrong cluster.
5. A prefixed ACL and a user are changed at the home's writer, and cross only by a link whose `--principals` match and which that cluster writes.
6. A refused write carries no hint of the other cluster's leader, and no request waits for an opening. So a link's own pause at a flip is longer than on a listener of its own, by the client's back-off.
7. Two commands that give one listener to two new links at the same moment are not checked for equal node IDs.

[Moving names between such links](moving-names.md) builds on this.
