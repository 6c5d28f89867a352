# Calling clients out of a silent region

State: built, and off by default. `silent.region.hold.ms=5000` turns it on; the default is `NodeSettings#DEFAULT_HOLD_MS`. [The manual](../docs/contributing/moving-clients.md#calling-clients-out-of-a-silent-region) explains the sockets.

## The problem

A region that loses power sends no resets, and [default Java clients stay with it for minutes](bugs/default-clients-and-a-lost-region.md). In a spike on 2 x 5 brokers, 10 of 60 producers were back after 100 s.
The spike then had each client keep sockets to the standby, whose greetings the standby held for ever. All 60 were back within 16 s.

## What the spike had missed

| Finding | How it was found | What was done |
|---|---|---|
| **A held greeting is a request in flight, and `KafkaProducer#close` waits for all of those without a limit.** The new consumer waits 30 s | By reading `Sender#run`; the spike never closed a client. Without the cure, `CalledClientsIT` waited 70 s in vain | The keeper lets go of a quiet client; see below |
| It knew producers by their `client.id` | By reading | A client is what its connections have carried |
| A back door's greeting names no node, like a new client's first. Holding that would stall the new client | By reading | Its correlation ID must be past that of a producer which is expected |
| A producer that bootstraps again by itself waits at its held back door | By reading | Its bell then names no cluster, and the keeper lets go |
| A door that was lured without an epoch could serve a fetch beyond a lossy cut | By reading | The door's lure keeps the epoch |

## How to tell that a client is closing

No request says so. Each form below was worked out from the client's source, and only the last was built.

| Form | Why not |
|---|---|
| Hold the socket before its greeting, in TLS or SASL | The setup timeout closes it after 10 s |
| Finish the greeting, and only close the socket at the call | That makes the client ask for metadata, mostly at a dead socket. Only an answer can ring |
| A telemetry subscription, whose last push announces the close | It takes over a feature that users have, and a lost push still hangs |
| Telemetry as the bell: the client dials its sticky node again when that closes, with nothing in flight meanwhile | It would have no cost at `close()`, and would serve idle producers. But making the standby the sticky node needs an answer that lists nothing else. **Worth a spike** |
| The writer's brokers report activity every second | 20,000 clients times 48 brokers. It remains as a bound of 60 s |
| **Correlation IDs.** Java numbers all requests in one series, so each repeated greeting shows whether anything else was sent | Chosen. It is local and exact |

So one number is both the delay of `close()` and the longest pause that a producer may make and stay callable. It is the setting. A client counts as quiet only for the time in which its writer was alive,
by its reports or, behind a cut line, by its leases.

## Who lures

With each of 48 brokers deciding alone, a client that never comes would be disturbed 48 times as often. So the keeper grants each attempt to one broker, and backs off.
A writer's broker has one report in flight, to one keeper after another, five a second at most. All of this has one thread in a broker.

## Wrong guesses

- **Metadata cannot lure to a back door.** The client drops a negative leader. So a producer without idempotence, such as Connect's, has only a bell, and then tries its bootstrap servers at 10 s for each dead one.
- **A door was hung up on,** at its second refusal, as a misled client is. After a switchover the classic consumer was then lured every 2 s. `CalledClientsIT` failed in three of five runs, of which one was traced to this. It has passed six of six since.
- `KafkaConfig#maxConnections` is not in Kafka 4.3, whose nodes then did not start.

## Measured

One machine at a load of 50 to 150, 60 ms between the sites, one run each. Clients had their defaults.

On 2 x 5 brokers with automatic failover, the writer was frozen and nftables dropped its packets. The standby opened after 5.5 s. The rig was the spike's, with IDs that do not give the role away. This was before the door's fix.

| Back within 70 s | How many | The last, s |
|---|---|---|
| Busy producers; those that await each record; transactional ones | 10 of 10 each | 7.2; 6.6; 8.7 |
| Consumers read, classic and new | 10 of 10 each | 6.5; 6.8 |
| They commit | 10 of 10 each | 32.2; 31.6 |
| Producers without idempotence | 10 of 10 | 30.9 |
| Streams, at least once | 3 of 3 | 34.5 |
| Streams, exactly once | **1 of 3** | 40.7 |

None of 134,439 acknowledged records was lost, and none of an idempotent producer was doubled or reordered. Each idempotent producer retried about three batches to get its sockets.
In the two late Streams applications, the consumer sent its requests to one dead socket after another. Presumably those were idle, since the thread was waiting for a commit.

`CalledClientsTimes`, on 2 x 3 brokers with four clients of each of five kinds. The longest time without a write or a read, in seconds:

| | Off, at a load of 240 | On | On, with TLS, SASL and equal node IDs |
|---|---|---|---|
| While the sockets are opened: producers; consumers | 0.6; 0.1 | 0.7; 0.2 | 0.5; 0.3 |
| A cut line; a standby that is silent for 45 s; its restart | 1.8; 1.8; 5.0 | 1.6; 1.6; 1.5 | 1.6; 1.5; 1.5 |
| A switchover | 9.9 | 1.9 | 2.4 |
| `close()` of a producer; behind a cut line | 0.3; 1.5 | 7.0; 9.0 | 6.8; 6.8 |
| `close()` of a new consumer; behind a cut line | 0.3; 1.2 | 13.8; 7.4 | 13.0; 7.5 |
| A silent writer: idempotent; transactional; consumers | 65; 62; 30 | 4.4; 4.8; 4.3 | 4.5; 22; 30 |
| A silent writer: no idempotence | 60 | 64 | 64 |

The watch ended at about 64 s, so such a figure may mean "not yet". The control's restart and switchover show the machine's load, and no gain. The middle column was before the door's fix.
No client had an error before the failover. The link degrades after 1 s at each trouble of the standby, which is most of those gaps. Why the new consumer's `close()` takes two holds was not traced.
With equal node IDs a consumer keeps its dead socket for the ID, and no coordinator's ID can be lent.
A producer without idempotence is lured only when it asks for metadata: mostly at its start, and otherwise within five minutes. After the standby's restart none had its bell again.

## The existing tests, with it on

These ran once with the default at 5000, before a listener could follow several links. Most cases' clients are librdkafka or short-lived, so few of them are lured.

| Result | Tests |
|---|---|
| Passed | `SynchronousClientsIT`, `ProducersIT`, `FrameworksIT`, `StreamsThreadsIT`, `AbandonedWritesIT`; `clients/`: `advised_settings`, `region_returns`, `stale_topics`, `static_member_restarted`, `stored_write_is_refused`; `groups/`: `members_that_stay`, `applications_through_a_lossless_failover`, `streams_through_a_lossless_failover`; `producers/`: `connect_source`, `pipeline_after_failover`, `lossless_failover`, `overtaking_batches`, `spares_stay_listed`, `through_two_lossless_flips` |
| Its known issue, as before | `groups/paused_buffers` |

No other test has run with it on, and no drill. A test that expects no problem at all may meet `clients-uncallable`, and one that closes many producers will be slower.

## Left, worst first

1. **Decide whether `close()` may take 7 s.** That is a cost to every healthy application, and a reason to leave this off.
2. A producer that pauses for longer than the hold cannot be called. Telemetry as the bell could cure both.
3. Exactly-once Streams misses 40 s. So does any consumer that has an idle socket to the writer, by chance.
4. Producers without idempotence are lured late. Several bells, rung 300 ms apart, would replace the back door.
5. A consumer's door gets its requests for metadata and coordinators. While the standby is silent or cut off, a rebalance can wait 30 s. That is by reading.
6. Nothing was built for older Java or librdkafka; they are only counted. The one door that helped older Java's busy producers was a held, listed socket, which is unsafe.

Not tried: separate machines; more than five brokers a side; 20,000 real clients (`SeatsTest` has that many, and the hour of idling, in simulated time); a real connection limit; transaction version 1; Connect in a silent region;
a listener with several links or opposite writers; translated addresses; a rolling upgrade; the advised 30 s trigger. A drill keeps default clients when it sets the hold, but still only freezes the writer.
