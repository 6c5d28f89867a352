# Only a named cause ends a link's protection

## The problem

A degraded link has every loss of an asynchronous one. Testers of 0.5.0 found six ways into that state that nobody had allowed: [a short writer](bugs/short-writer-degrades-by-itself.md),
[an interrupted creation](bugs/interrupted-creation-is-asynchronous.md), [an unheard mode](bugs/mode-unheard-by-the-standby.md), [an alteration](bugs/alteration-ignores-never.md), [a take-back](bugs/take-back-ignores-never.md)
and [a late automatic failover](bugs/automatic-failover-after-continuing-alone.md). `never` was looked at in two places, and every other transition degraded as a side effect.

## Lateness, while a log is in doubt

| Option | Verdict |
|---|---|
| Each broker judges its own logs | As it was. Three mends of single forms had left a fourth |
| The stored doubts, checked by the controller at the commit | A leader doubts its log at least 200 ms before that is stored, and a broker that is still down has stored nothing. A late broker tries every 25 ms, and would find that gap. Not built |
| **Ask every live broker, and count a log without a leader as in doubt** (`WholeWriter`) | Chosen. It needs no new call. A broker of 0.5.0 answers that it has no doubt |

A silent broker counts as a doubt for 15 s. Kafka fences a dead one sooner, and one that only its fellows cannot reach must not stop them for ever.

A dead broker of the writer makes a lost standby cost up to 9 s, not 1.

## A partition that is offline

Nobody knows whether it will come back short. If it does, and the writer has meanwhile gone on alone, neither cluster has everything. If the writer waits, losing the standby [stops all writes](bugs/offline-partition-stops-the-link.md).

| Option | Verdict |
|---|---|
| Always wait | The first form. It broke the promise that a writer outlives its standby |
| Wait for a fixed time | A region's brokers may return minutes apart after a loss of power, and an ordinary loss of the standby would cost that time too. Not built |
| Degrade, and have a lossy failover keep all that was acknowledged before | It needs a new cut, which can tear transactions. Not built |
| **Wait only if the standby has not been heard since the partition went offline** | Chosen. The stamp is in the metadata log, so every broker sees the same order |

**What is left:** a crash while the standby is away, or in the 9 s before, stops the link's writes until either returns. So does a log that is known to be short.
And if the standby is lost later, and the partition then returns short, the failover is lossy and needs `--accept-loss`, as in 0.5.0.

## `never`

| Option | Verdict |
|---|---|
| Hold answers in any degraded state | The broker still takes a degraded lease, so writes would stop and the failover be lossy all the same. Not built |
| **Refuse the transition,** in `Draft#because` | Chosen. Disarming and continuing alone say that they are orders, and any later transition is refused unless it says so too |
| Store `never` on a degraded link, and fail the command | A repeat could not tell that from a link that was disarmed afterwards. So the rest of the policy is stored first, and `never` once the writer holds |

**The price:** three commands to drop a topic from such a link, and an operator after a switchover whose new writer died.

## An unordered flip against the operator's word

In an outage of all three sites, neither cluster can hear what the other was told.

| Option | Verdict |
|---|---|
| Withhold the failover if the witness was out of reach as the lease ran out | A failover that is withheld for any other reason has the same danger, and a new driver does not know. Not built |
| Refuse `continue-alone` while automatic failover is on | It cannot be turned off behind a cut line, so there would be no way on |
| **Give each its own time** (`Unattended`) | Chosen. The flip has the first 30 s of silence, and the word counts from 40 s. A take-back had the same race, and has the same rule |

A standby of 0.5.0 does not keep to its 30 s. The first form took any grant for a sign of the writer, but a frozen witness grants old requests as it wakes. Those of its first 2 s no longer count (`Sightings`).

## Checks

The simulation's `ONLY_A_NAMED_CAUSE_DEGRADES` held for 3,000 seeds. `DOUBT_STAYS_LOCAL` and `CHANGE_IGNORES_NEVER` break it. `NamedCausesTest` brings the standby back at each 2.5 s of an outage, and gets two writers once the witness hides how long it was.

New timings brought seed 2231 to a mistake of the simulation's own. Both clusters were restored and the witness restarted, so nobody could know that the standby was a backup. `SimPermissions` expected that the writer could,
since it compared the stamp of the writer's earlier generation with the standby's. It now compares the generations too.
