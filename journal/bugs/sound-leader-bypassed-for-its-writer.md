# A standby's broker is gone round as a slow leader, probably because its writer is slow

State: open; the fix below did not end it [at 2 x 48](../ten-minutes-at-full-size.md#the-run)
Found by: a model running [a drill on 2 x 12](../dozen-on-slow-machines.md#slow-brokers)

On 8c9884e5 broker 27 was gone round three times as a leader, and 18 once. They copied from the writer's brokers 15 and 6, whose hosts took 50 to 60% of their time, and which `status` named as slow.
As followers 27 and 18 took 48 and 19 ms, against about 30 for the rest and over 560 for the two that were slow. Their own machines' samples were not kept, so the cause is inferred.

It costs a sound broker's share, for a time that doubled to 240 s. A leader's copies should be judged without the delay that its writer causes.

## Fix

A writer's broker whose own replication took 300 ms in some second says so in its answers for the next 10 (`OwnStrain`), and its copies then count neither for nor against their leader. Broker 15 needed 780 ms there.

| Other option | Why not |
|---|---|
| Judge a leader only by its own busy time | It would miss one whose machine's network is the limit, which was the first case that the rule was made for |
| End a bypass that did not help | It still costs the wrong one, and its two elections |

## Test

`BypassRuleTest#aWriterIsStrainedFromASecondOfSlowReplicationUntilItsBacklogHasCrossed` has the writer's rule, and nothing tests its way to the standby.

## Cost

Beside a slow writer, a slow leader is found only as a follower. A writer that is slow only towards the standby still gets its twin bypassed.
