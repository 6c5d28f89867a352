# Why a failover's last producer is late among many brokers

## Problem

At 2 x 48 a failover's command took 3.9 s and the median partition wrote at 4.1 s, but one probe came 4.6 s later. With every client
stock the last came after 18.5 s, and on a congested network after 64 s. With 3, 10 or 16 brokers on loopback there was no such tail.
So we read the client, for something that grows with the brokers.

## Cause

The Java client learns of the standby by a Metadata request, and two of its rules stand in the way.

- It opens a connection for that request only while no other is being opened. A producer with records for 48 dead leaders dials each about once a second.
- A connection that fails while the request is due counts as the request's failure, and puts it off by up to `retry.backoff.max.ms`, a second.

So it has one chance a second, and loses it if any dial is then waiting for its refusal. With n dead brokers and a round trip of d seconds it wins
with about e^(-nd): 95% at 1 ms, 24% at 30 ms and 6% at 60 ms. Most producers slip through in the first second, before their dials have spread out.

`DeadBrokerTimes` shows it with 50 stock producers and stand-ins for the brokers, so with no Twinlog at all. The manual has [its figures](../docs/clients.md#settings-for-a-silent-region).
Even at 1 ms the last producer took 2.5 to 5.0 s, and at the full rate those machines had round trips of 4 to 750 ms inside a site. That fits all three tails, but
we have no client's log from those runs, so there it is an inference.

## Options

| Option | Last of 50, at 48 brokers and 60 ms | Verdict |
|---|---|---|
| List the standby's brokers, as today | Over 60 s in two runs of three | Needed, but not enough |
| `retry.backoff.max.ms=100` | 14.4 s, in one run of the first version | Ten times the chances, but every other retry comes faster too |
| `reconnect.backoff.max.ms=10000` | 5.3 to 5.4 s | Slows every return to a restarted broker |
| `metadata.recovery.rebootstrap.trigger.ms=2000` | 2.8 to 2.9 s | Documented. The client forgets its leaders and stops dialling them, and a silent region needs this setting anyway |
| Have each client keep a socket to the standby | Not built | The cure that needs no setting. But a client dials only leaders, and closes a socket after nine idle minutes. So each Metadata answer would have to name a standby broker as some partition's leader, and those writes would wait for the other region, or for 30 s if it is silent |

No broker can change these rules once it is dead, so this is a limit of default clients, and the manual says so.

## Keeping the socket to the standby

Twinlog made this worse. A client that had got through to the standby was held for 3 s and then hung up on, if no failover had begun. It then had to win its chance again. And while only the line was cut, librdkafka
repeated its request at the same standby until it timed out, beside a healthy writer: that failed a run of another test.

A standby that has lost its writer now answers a held Metadata request from its last view of it. If the writer is well, the client goes there. If not, the client asks again on the socket that it has.

| Option | Verdict |
|---|---|
| Name no leaders | The client would stop dialling the dead, but one beside a healthy writer would never leave the standby |
| Name the last known leaders for good | A client whose leaders have all moved would have only the standby to ask |
| Name them ten times on a connection, and then hang up | Chosen |

The view is used only if the other cluster was writing when it was taken. A standby's epochs would strand the client. The gain among 48 brokers is reasoned, not measured, and the first chance must still be won.

That was the shelved 0.4.0's. Release 0.5.0 [answers with a retriable error instead](flips-at-full-size.md#the-socket-to-the-standby). That entry also has second addresses among 48 brokers, where they do not help transactional producers.

## Two addresses for each name

After a failed dial the client tries the name's next address. So if each broker's advertised name also resolves to a broker of the other cluster, on the same port, the redials that cause the tail reach the standby. No client
setting changes. The client then takes that broker for another, and with distinct node IDs nothing ever closed such a socket. So a standby now hangs up on a connection that keeps asking it for the writer's work for 3 s.

Default Java 4.4 producers and members, with one real broker a side and the addresses in either order, went through two switchovers, a failover and a failback. At a load average near 180, a new record came through 0.3 and 0.6 s after the failover's command, and 3.3 s
after the failback's, which are those 3 s. TLS, other libraries and 48 brokers were not run. A resolver that shuffles the addresses sends half of all new connections to the standby first, which costs 10 s each if it is silent. So this is no default.

### With TLS and a silent region

That hang-up had been lost with the shelved 0.4.0. Without it, a default producer that got the standby's address first was refused on one socket for the five minutes that it was watched.
A standby now hangs up on a Java client that dials it and then asks twice for the writer's work, and on any other client after 3 s.

`cases/flips/second_addresses.py` ran the cures side by side, once: 2 x 3 secured brokers, five default Java clients of each kind, and a load average of 350. Seconds from the freeze:

| The writer's names | Producers | Consumers | Transactional producers |
|---|---|---|---|
| Have one address | None in 150 | Three, by 42 | 61 to 144 |
| Have the standby's second | 37 to 40 | 32 to 33 | 61 to 92 |
| Have it first, until the failover | 38 to 41 | 31 to 32 | 61 to 63 |
| Move to the standby at the failover | 37 to 41 | 31 to 32 | 61 to 93 |

The floor is the client's own 30 s on each silent socket, and a transactional producer has its leader's and its coordinator's in turn. So no cure meets 60 s for those.
Moving the names costs nothing in normal times, but it is a step in the disaster that nothing can check beforehand. The second address was chosen for that reason.
A fifth form deleted the names, and proved nothing: Java resolves `localhost` by itself. The case now moves them to an address that refuses.

`check` tries the names only with `--clients`. Brokers may resolve them otherwise than applications do, and a pair whose clients have the settings needs none.

## What failed

The first version of the benchmark had all producers write in step, and gave tails of 1 to 13 s in no order.
It also spent a thread on each refusal, which may have made the short round trips long.
