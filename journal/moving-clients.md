# Moving running clients

## Problem

A stock client has one broker list, and leaves it only when told to or after five minutes. The experiments that preceded
the design showed that a redirect from the non-writer, and the standby's brokers in the writer's list, move every client.
They relayed each request to the other cluster, on one-broker clusters. That leaves open where the answers come from, and
what a client is told while nobody writes.

## Where the redirect comes from

| Option | Cost |
|---|---|
| Relay each Metadata and FindCoordinator request | A round trip for each of 20,000 clients at the worst moment, and the relay's principal instead of the client's |
| Each broker polls one broker of the other cluster, and answers from that | Chosen. Four small calls a second, and back to back during a flip |

The leaders are sent only when their digest changes, and the standby's are fetched ahead, so the call that ends a flip
carries one number.

## While nobody writes

A refused Java client backs off for up to a second and asks for metadata each time. So requests are kept unanswered
instead, for 3 s at most, and handled again when the route changes. Over a failover of about 6 s, a Java client then got 1
to 3 Metadata answers. It had got 5 to 7 while the standby still redirected for 2 s after the writer's death; now one failed
call stops that. librdkafka does not wait for an answer before it asks again: 16 to 18 with 3 brokers a side, and 29 to 45
with 16, counted from the kill.

A coordinator's request is never kept. Its client may repeat it, and a late EndTxn lands on the next transaction.

## What failed

- **An isolated writer looked dead, and stranded Java 3.9.** It closed every new connection, so that clients would prefer
  the standby. It also stopped listing a standby that had not answered for 2 s, while its lease lasts 4 s. A client that
  refreshed in between knew only brokers that would not talk to it, and its sends expired after 120 s. Java 4.4 moved in
  the same run. Now the standby stays listed for ten minutes, and any connection gets one answer that names it.
- **A Fetch parked across a switchover stranded its consumer.** The old writer jumps into the next epoch band at once, which
  is above the new writer's. The parked Fetch then came back with that epoch as a leader hint (3145728 in `ProducersIT`,
  against the writer's 2097152), and the client dropped the writer's metadata as stale. The demo hit it on some partitions in
  two runs of two; the small test of running clients never did. Epochs are now taken out of every late answer.
- **Listing the standby for ten minutes also listed a region that had been failed over**, so clients could keep trying their
  idle sockets to it. The new writer now lists only a peer that it has heard since its promotion. This was found while
  looking for why one producer was held for over a minute after a silent failover; that cause was not established. In another
  run a client's log showed it picking three frozen bootstrap servers in a row, at 5 s each.
- **With equal node IDs, librdkafka's transactional producer sometimes never came back**: once in four runs of
  `RunningClientsIT`, and four of four producers with one frozen broker a side. My reading, from its behaviour and not its
  source, is that it keeps its coordinator's old address while look-ups give the same node ID. Failing only the first look-up
  moved one of the four within 29 s. Failing every other one moved eight of eight, in about 8 s. The test's own failure was
  not reproduced, so the same cause there is an inference.

## Keeping a listener to its link

Filtering each request type would have meant rewriting fetch sessions, offsets, groups and admin calls. Two hooks on Kafka's
ACL check narrow them all, and each refuses in its own way. The price is an authorization error that no ACL explains.
