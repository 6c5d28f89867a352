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
  not reproduced, so the same cause there is an inference. The source later bore the reading out, and showed the rule
  [to be wrong](assumptions-about-clients.md#equal-node-ids).

## Crossing before the link opens

Clients used to learn of the new writer only once it wrote, and then fetched metadata and opened connections. But neither a
handover nor a promotion has a way back. So the old writer now redirects at the handover, a promoting cluster names its own
leaders, and the writes wait there. Earlier than that is unsafe: a client that has seen the next band cannot return to a writer
that reopens. It also takes the old writer off the path sooner, which matters because a Java producer stops sending to a whole
new broker while one of its partitions still waits for an answer from an old one.

Write gaps in seconds, alternately on one idle 32-core machine (2 x 3 brokers, 1,500 partitions, 100 plain and 100 transactional
producers, 60 ms):

| | First switchover | Second | Third |
|---|---|---|---|
| Redirect at the open | 2.46, 2.04, 2.66 | 1.28, 2.29, 1.57 | 1.24, 0.91, 1.19 |
| Redirect at the handover | 2.00, 1.89, 2.17 | 1.70, 1.48, 1.48 | 1.08, 1.64, 1.28 |

The gain is small, and shows only on brokers that have never taken a write, as in a real flip. On a saturated 8-core machine it
was no gain or a loss (worst gaps of 2.7 to 4.2 s against 2.6 to 3.6 s): with one set of cores, overlap buys nothing. The second
row also retired transactions first ([transactional-ids.md](transactional-ids.md)). The cost of building Metadata answers was
looked at and left: a redirect shares its partitions' objects, and real clients ask only for their own topics.

It broke two things, both found by drills within the hour:

- **A consumer could skip records.** An isolated writer still answers for groups during the lease wait. A consumer that already had
  the new epoch could take an offset beyond the cut from it, and librdkafka checks an offset only at the next change of epoch. The
  alarm was first taken for a false one. A cluster that is being failed over to now names the last epoch of the old band.
- **Old-protocol Java producers slept for 30 s**, 4 of 502. Their waiting write failed at the open while requests were queued for the
  coordinator. It is the sleep described in [transactional-ids.md](transactional-ids.md). Waking them left such a wait in 4 of 12
  failovers, so their writes are now refused instead of kept: a retry goes out only once that queue is empty. Then none of 12 had one.

## A write whose client had left

Seed 73103 of `chaos-small` found two records in the new writer's log that the rejoin had reported as lost, each once and at a lower offset than its
acknowledgement gave. The frozen writer had woken with lease left. The producer had sent both to the promoting cluster, given that connection up, and
had them acknowledged by the old writer. Three seconds later the link opened, and the waiting request was run. Nothing came back from the suffix, and
the log had no duplicate, but an application that sends again what the report calls lost would have paid twice. So we took the checker's side.

| Option | Verdict |
|---|---|
| Answer the waiting write with a retriable error | The requests queued behind it on the socket would still be run |
| See whether the client is still there | Kafka does not read a socket that has a request outstanding, and a close lies behind the queued bytes |
| Refuse writes during the promotion, or name no leader until the open | Sound, but gives back what waiting gained, and the Java client backs off for up to a second. Not built |
| Close the connection when the link opens | Chosen. Only for a failover, and only for writes outside transactions that want an answer |

`AbandonedWritesIT` stages it: before the change both the waiting write and the one behind it were stored. Failovers in turn, on an otherwise idle
32-core machine (`wide` with 1,000 partitions, 20 open transactions, 2 MB/s and a 60 ms round trip), in seconds:

| | Flip time | The median partition's first write |
|---|---|---|
| The write is run | 4.90, 4.51, 4.83 | 3.56, 3.57, 3.37 |
| The connection is closed | 5.21, 4.70, 4.09 | 3.92, 3.91, 3.73 |

So it costs most partitions a third of a second. What a second handshake costs 20,000 producers over TLS was not measured. A write that the network
itself holds back from before the old lease ends until after the open can still be stored.

## Never forgetting the standby

A Java client with default settings that knows no broker of the other cluster is stranded for up to five minutes. Drills found two
ways to forget: the writer's brokers restarted while the line was cut, and a second failover came a minute after the first. The
standby's brokers are now stored with the link, and one is always listed. Listing all would cost a request timeout for each idle
socket to a silent region. One under an alias has no socket, so the client tries it last.

## A silent region

The client's source shows that the rebootstrap trigger also ends its wait for each bootstrap server, and that it tries the one
least recently tried. So the wait is bounded after all, and the trigger is the lever. Flip times in seconds, alternately, on 8 cores:

| Leaders named | Request timeout | Trigger | Runs |
|---|---|---|---|
| At the open | 5 s | 5 s | 20.5, 16.0, 20.2, 20.4 |
| During the promotion | 5 s | 5 s | 14.1, 16.2, 19.3, 19.8 |
| During the promotion | 5 s | 2 s | 15.8, 13.6, 12.2, 14.1 |
| During the promotion | 3.5 s | 2 s | 10.9, 10.6, 10.0, 12.3 |

The third is documented; the fourth would change every request. Two secured drills at 8 MB/s on a saturated machine passed with it.

librdkafka asks for metadata once for each connection that it loses, which no answer can change, and again for each partition that
is refused. Requests used to be refused 3 s into the 4 s lease wait, and now wait through it.

## Keeping a listener to its link

Filtering each request type would have meant rewriting fetch sessions, offsets, groups and admin calls. Two hooks on Kafka's
ACL check narrow them all, and each refuses in its own way. The price is an authorization error that no ACL explains.
