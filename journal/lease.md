# The lease

## The problem

Two sites cannot tell a dead region from a cut line. If the standby is promoted during a cut, the old writer must already
have stopped, and nobody can tell it to. The starting design gave each broker a lease that either the standby or a witness
renews, and a Python model showed a split brain for each of seven weaker readings. This file has what changed on the way to
real code.

## A switchover with a broker that does not answer

The model hands over first and lets the standby wait out the lease afterwards. That keeps one writer, but it loses records:
the silent broker can accept writes after the final point was taken. So the wait has to come before the final point, while the
writer may still reopen, and a seal of the generation cannot be taken back.

| Option | Verdict |
|---|---|
| Refuse the switchover unless every registered broker confirms | One dead broker would block maintenance of a region. |
| Count a broker that Kafka has fenced as stopped | It can be cut off from its controller and still reach the witness. Treating silence as a confirmation fails the simulation (below). |
| A second counter, the term, in each lease request | Chosen. |

The fence raises the term. Grantors keep a floor of (generation, term), so a failover's seal and a switchover's revocation are one
mechanism, and brokers that have seen the fence keep their leases for a reopening. The standby must hold the new floor before
the witness is told, because a witness that restarts learns its floor from the standby. The term also orders arming and disarming,
which lets the drivers act on news of any age. The price is a pause of 4 s more for each switchover while a dead broker is
registered. Waiting that out before the pause would need a floor for each broker, and was not built.

## The witness has no disk

The rule was that a restarted witness must not trust its disk. A disk that is never trusted has no use, so there is none, and
"back with an old disk" cannot happen. Each link has a boot ID of its own there, so forgetting a link to bound memory is just
a restart for that link.

Reasoning about `link alter --witness` showed a hole that the model does not have, since it has one witness. If the standby moves to
a second witness and the writer stays, the first one still remembers the standby's introduction, grants for ever, and is never
sealed. An introduction now counts only for the revision of the settings that named the witness. The same can happen behind one
DNS name, which no rule can prevent; the clusters compare the boot IDs that they see and refuse a failover while these differ.

## Whom to ask

A grant by the standby needs a linearizable read, which writes a record to its metadata log. With 48 brokers asking twice a second that
would be up to 96 reads a second for nothing. Brokers ask the witness, and the standby only when the witness did not grant their last request.

A new writer's brokers ask for the next generation's lease while still in `PROMOTING`, so opening does not wait for a round trip to the controller.

## Weakened rules

Each is made in the test's world, by tampering with a message, a stored state or a timer; the product has no switch for any.
Runs of 5,000 seeds, by the first invariant that they broke:

| Weakened rule | Two writers | A switchover lost records |
|---|---|---|
| None | 0 | 0 |
| The standby opens at the final point, and the writer reopens on its timeout | 36 | 337 |
| No lease until the standby is armed | 34 | 1 |
| The old writer is promotable at the handover | 79 | 0 |
| A restarted witness believes an old introduction | 35 | 1 |
| The witness is sealed before the standby | 5 | 0 |
| The wait counts from the last grant in memory | 9 | 0 |
| A deposed controller grants | 33 | 0 |
| Silence confirms a switchover's fence (not in the model) | 7 | 12 |
| Silence confirms a new link or witness (not in the model) | 7 | 0 |

At first four of them were not found in 1,000 seeds. The real driver deposes a writer within a heartbeat by any path, which the model
does not, so only a broker with old metadata can show the fault, and independent faults seldom line up. Faults now come in bursts, are
drawn to transitions and provoke commands, and a restarted witness may get a copy of any earlier introduction.

## Measured

One machine with 32 cores and a load average near 80, 2 x 3 brokers, 120 empty partitions, a 60 ms line, no clients; times from the drivers' logs.

| | |
|---|---|
| Switchover, fence stored to open stored, six in a row | 524 to 643 ms |
| Of which the standby's catch-up call | 171 to 212 ms |
| Failover, seal stored to open stored, once | 4,197 ms; the cuts and the settling took 121 ms inside the wait |

## Waiting from the last grant

A failover waited a whole lease from its seal, though by the time that an operator acts, a dead region has held none for minutes. The
starting design had tried the shortcut as a weakened rule, "the last grant in memory", and got two writers, because a restart loses the
memory. The cure is to count a grantor's own start as a grant.

| Who remembers the standby's last grant | Verdict |
|---|---|
| Each broker, which the driver asks after the seal | One silent broker means the whole wait, and one that was unregistered meanwhile is missed. |
| The metadata log | A record for each grant, and a time from another clock. |
| The controller, as the last read that showed the link mirroring | Chosen. Every grant rests on such a read, those of release 0.1.0 too. Other reads only lengthen the wait. |

The witness answers a seal with the time since it last granted to the other cluster. It must tell the two apart, since the new writer's
brokers ask for leases during the wait. Each time is a duration on one clock, so the 2% margin covers it as before.

On `wide`, with the command given at once after the kill, the wait fell from 4,080 ms to 3,065 and 2,532. In the simulation a region that
died a lease ago is replaced in under 0.5 s. The cuts used to hide behind the wait and now set the time, which led to
[shared appends](flip-disk-work.md#saving-suffixes).

The one weakened rule became four: either grantor forgets its past, or only one is waited out. "A new controller forgets" was not found in
20,000 seeds, since it needs the witness lost first, then the line, then the controller. With a fault that loses lines in turn, 5 of 4,000
seeds give two writers.

## A witness that falls behind

At 2 x 48 brokers a witness on one slow core took 139 new TLS connections a second for over three minutes, and answered nobody. Each renewal
opened a connection while earlier ones were pending, and gave up on it after 2 s, before its handshake was served. A broker now has one request under
way while none is answered, and gives it 5 s: at most 19 handshakes a second from that pair. The price is that a witness which was silently cut off is
noticed up to 2 s later when it returns. The fix has a test against a socket that does not answer, and has not been run at that size.
