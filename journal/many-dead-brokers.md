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

`DeadBrokerTimes` shows it with 50 stock producers and stand-ins for the brokers, so with no Twinlog at all. The manual has [its figures](../docs/clients.md#many-brokers).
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

## What failed

The first version of the benchmark had all producers write in step, and gave tails of 1 to 13 s in no order.
It also spent a thread on each refusal, which may have made the short round trips long.
