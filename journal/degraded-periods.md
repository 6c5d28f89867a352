# Degraded periods, and when a failover is lossless (not in the product)

This is about the shelved 0.4.0, whose code is in commit be8603d1. [The states of a synchronous link](protection-states.md) says what 0.5.0 kept of it.

A writer that may go on without its standby makes "lossless" a claim about the past: that it never did since the
standby was last level. At a failover the writer is dead, so others must know.

## The lease carries the promise

The first design had brokers go by their metadata, and release held answers only under a lease that named the degraded
period. Changing the topics then needed a second rule, and that one was wrong. A broker with a lease for topics A confirms
the change to B, sees a change to C behind a cut line, and holds A and C, while the standby believes in B.

So a broker holds exactly what its latest lease was asked for with, and its metadata only decides what it asks for next. Degrading,
narrowing, pausing and turning the mode off are one case. A broker confirms a return only once it has such a lease. Going by
the metadata, and treating the topics as a harmless setting, are weakened rules that the simulation catches.

A broker that has had no lease since it started cannot tell what it was bound to. Unless its metadata says HOLDING, or that
nothing was ever held in this generation, it holds every topic's readers until its first lease.

## The term, and no new counter

A counter of periods was proposed, since the term also orders arming. But a return must fence a broker that still sees
"degraded" and renews its lease at the witness. The term does that already, and also deposes a writer that was restored from
before the return. It is raised only while the writer is armed: a lone writer's right to grant its own leases is tied to its ticket.

Within a term the writer only moves from RETURNING to HOLDING to DEGRADED. So a lease request shows one number, the term since
which it has held without a break, and a degraded request counts as the next term.

## What each grantor remembers

| Grantor | Option | Verdict |
|---|---|---|
| Standby | The controller remembers degraded grants, as it does the last grant's time | A new controller would say "unknown", so a controller change in the disaster would cost the claim |
| Standby | It refuses degraded leases until it has stored that it is not level | Chosen. With the witness down too, the writer's lease then depends on the standby's driver hearing the news within a lease |
| Witness | The highest number that it was shown, for two generations | It has no disk. Until the writer has introduced itself to this boot, the answer is "not known" |

The standby first stored LEVEL in one step, on news that the writer was holding. It could have granted a degraded lease between
that news and the commit. It now stores LEVELLING, which refuses them, and then asks the writer's controller afresh.

## Level

The plan was for each broker to say when the standby had reached its ends. The stream of positions already gives the moment before
which a failover keeps everything, so the standby waits until that passes the moment at which it heard HOLDING. That cost no new
call. The price is that it covers all the link's topics: a slow asynchronous one prolongs a degraded period. Commits of mixed
transactions would wait for such a topic anyway.

That moment never went back, even when a copy was emptied to be made again, or its replicas lost their tails. A copy that is shorter
than what was counted now makes it unknown, which also corrects the bound of an automatic failover, and the standby stops being level.

## What the checks found

The simulation takes a standby to hold only what it was told of when it became level, which is stricter than the truth. It found no
violation in the rules above, and one for each of six weakened rules. It does not judge generations that a restored cluster
may have repeated: if the witness missed or forgot a degraded period and a cluster's disks predate it, nobody knows of it.

The `zero-loss` drill was first run at b2f66e4, which had these rules and held no answer yet. The report said lossless, and the checker
found 1,214 acknowledged records, 42 commits and 3,626 readings gone, and 10 offset commits undone.

Under heavy load, seed 103 lost nothing but was not reported as lossless: an automatic failover has no lease to wait out, so it opened with
partitions still being cut. A late cut cannot simply clear the doubt, since an operator may have opened a short partition. One within 20 s of the lease now does.

`chaos-degrading`, seed 12, never got to its first step. On a machine with ten times more work than cores, the standby's lag stayed near the
2 s of `--degrade-after`, and the writer degraded 11 times in four minutes. Each return makes writes wait again. A backoff between returns was not built.

`chaos-zero-loss`, seed 11, broke no rule of P7's for records, commits or readers, and two others. Held offset commits were served one at a time, so a
client reconnected, and its old connection's commits were stored after newer ones. And a group went back one commit when the standby's brokers all
restarted during the promotion.

## Runs

All on one shared 32-core machine at a load of 60 to 330, so the times say little.

| Run | Commits | Result |
|---|---|---|
| `zero-loss`, seeds 2, 3, 101 to 106 and 201 to 208 | 0840862 to 8fc9325f | 15 passed, each lossless with no operator. Seed 103 is above. The slowest client was across after 5.5 to 19.9 s |
| `zero-loss-degrading`, seeds 4 and 5 | 0840862 | Passed. Neither report said lossless |
| Simulation, 20,000 seeds from 9,000,000 | 8fc9325f | Seed 9006045 did not converge: a writer that had offered the link to a standby that was then rebuilt was told to wait. The refusal now names `failover` |
| Simulation, 20,000 seeds from 9,100,000 | 55d6693a and the merge after it | Passed, with 5,167 degraded periods and 787 lossless failovers |

Two weakened rules, a level standby's degraded grant and a silent broker taken to hold, stopped showing in the first few thousand seeds once the
simulated lag was made to last. Two faults now stage those orders of events, and each of the six shows by seed 2,056.
