# Calling clients out of a silent region

State: off by default, for [the harm that is left](#a-search-for-harm); `silent.region.hold.ms=5000` turns it on for producers, and `silent.region.consumers=true` adds consumers. The runs under "Measured" called consumers too. [The manual](../docs/contributing/moving-clients.md#calling-clients-out-of-a-silent-region) explains the sockets.

## The problem

A region that loses power sends no resets, and [default Java clients stay with it for minutes](bugs/default-clients-and-a-lost-region.md). In a spike on 2 x 5 brokers, 10 of 60 producers were back after 100 s.
The spike then had each client keep sockets to the standby, whose greetings the standby held for ever. All 60 were back within 16 s.

## What the spike had missed

| Finding | How it was found | What was done |
|---|---|---|
| **A held greeting is a request in flight, and `KafkaProducer#close` waits for all of those without a limit.** The new consumer waits 30 s | By reading `Sender#run`; the spike never closed a client. Without the cure, `CalledClientsIT` waited 70 s in vain | The client announces its close; see below |
| It knew producers by their `client.id` | By reading | A client is what its connections have carried |
| A back door's greeting names no node, like a new client's first. Holding that would stall the new client | By reading | Its correlation ID must be past that of a producer which is expected |
| A producer that bootstraps again by itself waits at its held back door | By reading | Its bell then names no cluster, and the keeper lets go |
| A door that was lured without an epoch could serve a fetch beyond a lossy cut | By reading | The door's lure keeps the epoch |

## How to tell that a client is closing

Each form was worked out from the client's source. The last two were built.

| Form | `close()` | Verdict |
|---|---|---|
| Hold the socket before its greeting, in TLS or SASL | | The setup timeout closes it after 10 s |
| Finish the greeting, and only close the socket at the call | | That makes the client ask for metadata, mostly at a dead socket. Only an answer can ring |
| Have nothing in flight for a moment between two greetings | | The client repeats the greeting in the poll that reads the answer |
| Telemetry as the bell: the client dials its sticky node again when that closes | | The node must be listed, so it gets producers' requests for metadata while the standby is silent. It is dialled once, and not while any other is. An unheld back door idles out |
| The writer's brokers report activity every second | | 20,000 clients times 48 brokers. It remains as a bound of 60 s |
| Correlation IDs: each repeated greeting shows whether anything else was sent | 7 s; a new consumer 13 | One number was both that delay and the longest pause that a producer could make. It remains as the fallback |
| **A subscription, whose last push announces the close** | **0.04 to 0.3 s** | Chosen. Its pushes, one a second, also show the fallback that a pausing producer lives. A client that would not announce is never lured |

Brokers answer those pushes themselves, and read past them so that no write waits. An operator's subscription takes precedence, and a change of those changes our subscription's ID.
A client that begins to close between two subscriptions would push for ever. So each new subscription counts as a close, and no producer is held for over an hour without a write.

Behind a cut line the word cannot reach the keeper, and `close()` takes 6 to 8 s. While the standby is silent it waits for the greeting's timeout, 30 s from the silence's start.
The writer could end that by listing the held IDs and then ordering a bootstrap. That needs two answers from brokers that the client picks, and would disturb a flush, so it was not built.

## What the default needed

| Finding | Figures | What was done |
|---|---|---|
| **A ring beside a live answer [hangs a transaction](bugs/ring-beside-an-answer.md)** | 3 producers in two drills; then none of 30 | Only a client that has sent nothing for 5 s is rung |
| With a silent standby, the knocker's timeout sent a request for metadata to the door. A classic group's leader waits for that in a rebalance | 24 s in 1 of 2 groups; then 0 of 10 | The door carries the pushes, so it times out with the knocker. A throttled answer moves them there |
| A consumer that is at work has idle sockets, and after a knock asked at one dead one after another | Exactly-once Streams took 17, 38 and 65 s | It also has a bell |
| Such a consumer rarely fetches in a lure's 100 ms | A drill's pipeline took 68 s; by reading | The answer that undoes the lure waits for as long as its last two fetches were apart |
| A busy producer asks for metadata on its idle socket to the standby, so its epochs were never hidden | Two default producers took 30 s; by reading | The subscription's one metric tells a producer's connection |
| A broker's leave to lure lasted one round of reports, and slow producers missed it | Of three, two lacked a socket after a minute | It lasts until it is used. Any broker may lure one that seldom writes |
| A pipeline dialled its group's old coordinator | Its next commit took 10 s longer | That ID is lent too |
| Two producers of one name can get each other's back doors | A unit test | A close frees both |

## Who lures

With each of 48 brokers deciding alone, a client that never comes would be disturbed 48 times as often. So the keeper grants each attempt to one broker, and backs off.
A writer's broker has one report in flight, to one keeper after another, five a second at most. All of this has one thread in a broker.

## Wrong guesses

- **Metadata cannot lure to a back door.** The client drops a negative leader. So a producer without idempotence, such as Connect's, has only a bell, and then tries its bootstrap servers at 10 s for each dead one.
- **A door was hung up on,** at its second refusal, as a misled client is. After a switchover the classic consumer was then lured every 2 s. `CalledClientsIT` failed in three of five runs, of which one was traced to this. It has passed six of six since.
- **A second bell for producers without idempotence** would ring while they bootstrap, beside live answers. It was taken out.
- **Holding a consumer's door, or having none.** A consumer that has lost its other sockets waits for a held one. A ring alone makes every classic group rebalance, behind its dead coordinator.
- `KafkaConfig#maxConnections` is not in Kafka 4.3, whose nodes then did not start.

## Measured

One machine at a load of 50 to 240, 2 x 3 brokers and one run each. The writer was frozen, and its full queue of connections dropped new ones. Clients do not pass the sandbox's relay, and a relay would have accepted them.
Most runs were before some of the fixes above; only the last drill had all.

| Run | Result |
|---|---|
| `CalledClientsTimes`, after a switchover | Idempotent producers 4.3 s, transactional 5.1, consumers 4.2, Streams 12, without idempotence 31 to 61 |
| The same with transaction version 1 | Idempotent 5.6; transactional 6.6 to 7.9, and 15 for one without its back door; consumers 5.1; producers that write every 8 s lost 5.4; Streams 27 to 34, exactly once 29 to 66 |
| With TLS and SASL, a silent standby and its restart | No error, and no gap over 2.2 s but that one rebalance. 20 s after the restart, 5 of 20 could be called |
| `CalledClientsOfTwoLinks`, with opposite writers | `close()` took 0.2 s. One link's switchovers and forced failover rang nobody. A silent region cost 3.1 s |
| The drill `silent`, twice | Every promise held. From the order, writes 2.6 and 2.2 s, reads 5.4 and 2.0, the pipeline's commit 42 and 68 |
| `flips/silent_region.py` | 20 of 20 default producers within 6 s; 20 with the settings within 28 |
| A drill with a kill, a rejoin, and a silent failover 41 s later | The kill rang nobody. Then all 26 that were rung were back after 5 to 8 s. **It failed:** only 39 of 67 clients had their sockets again, and about a dozen stayed for over 90 s. Presumably the kill had broken their pushes |

`FlipTimes -Dfault=blackout`, on an asynchronous link, gave the manual's figures for other libraries. Its two default Java 4.4 producers took 30 s and one transactional one 27, which led to the fix for busy producers.
With the settings, and so the consumers' trigger of 30 s, Java wrote after 5.9 s, read after 7.1 and committed after 13.7. That consumer could also be called.

### The first form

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

## Other clients

Nothing was built for them. They cannot be rung, and librdkafka's greeting cannot be held.
Java 3.7 to 4.3 have telemetry, so a door that carries their pushes would be nearly harmless. It would bring a busy producer over at its first timeout, after 30 s, which with three brokers they reached anyway.

## A search for harm

By a model that wrote none of it.

| Question | Answer |
|---|---|
| Does a lure stall anyone without a fault? | **[Yes, six of six consumers that look up offsets](bugs/lured-consumer-waits.md).** So consumers left the default. Seven producers had no error and no gap over 1.1 s, among them one with `retries=1` and one that shared its ID with a consumer |
| Is the wait of `close()` ours? | [Yes](bugs/close-waits-for-a-held-socket.md), and no cure was found |
| Can the [ring's window](bugs/ring-beside-an-answer.md) be closed? | No. The keeper cannot see a request that was sent after the last greeting. Ringing sooner moves the moment at which two answers can meet, and does not shorten it. The safe order to bootstrap needs a request for metadata, which a stuck client does not send |
| Why do clients lack sockets after a kill? | The client's source bears the guess out: any failed push stops it for five minutes, and no answer can end that. Luring it anyway would cost its `close()` 7 s |
| A standby with broken security? | [It can fail the writer's clients](bugs/standby-refuses-a-lured-client.md), by reading |
| A firewall before the standby? | By reading, a producer retries about 20 batches in its first hour, and then two an hour. [One that comes later](bugs/lure-of-a-client-that-is-cut-off.md) could stall it |
| What can a client make a broker keep? | [Too much](bugs/calling-clients-without-bounds.md); now bounded |
| 20,000 producers? | By count, 20,000 pushes and 40,000 greetings a second. On 48 brokers that is at most 1,250 small requests a second each, and the greetings cross the line for clients in the writer's region |

By reading, and left: a producer with `metadata.cluster.check.enable=false` names no node in any greeting. Where both clusters write, its real socket to the keeper could be taken for its back door.

## Left, worst first

1. `close()` waits up to 30 s when the standby has just gone silent.
2. A broken push stops a client's telemetry for five minutes, and a keeper that starts meanwhile does not lure it. After a switchover the old writer passes on what it knew. After a failover nobody does.
3. Exactly-once Streams and pipelines can miss 40 s. Their consumer waits 30 s for its coordinator, and a new producer or a rung consumer 10 s for each dead bootstrap server.
4. A producer that keeps sending to dead sockets is rung only when they are full, which among dozens of brokers may take too long.
5. Producers without idempotence are lured only when they ask for metadata, and have no back door. Connect's workers are not called.
6. A producer and a consumer with one name and little traffic look quiet, and are let go again and again.

Not tried: 20,000 real clients (`SeatsTest` has that many, and the hour of idling, in simulated time); a real connection limit; Connect; a failover that comes late; translated addresses; a rolling upgrade; the trigger of 30 s without the calls.
