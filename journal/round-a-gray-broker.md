# Going round a gray broker

## The problem

A broker of the standby that is slow, but answers, delays the 250 partitions that it leads and the 500 that it follows, and through them most producers' connections.
[At 2 x 48](full-size-0.6.md) one that had half of its processor took in 72 of its 126 MB/s. A tenth of the light producers' writes fell minutes behind, and [the link degraded for 46 s](bugs/gray-standby-leader-degrades.md).
Kafka drops a follower only after 30 s without catching up, and the writer's pacing keeps the backlog at 2 s. So Kafka never would.

[The contributors' page](../docs/contributing/protection.md#a-slow-broker-on-the-standby) has the rule as built.

## Options

| Question | Option | Verdict |
|---|---|---|
| How to stop waiting | A receipt from `min.insync.replicas` | No: Kafka may elect the third replica, and the others then truncate |
| | **Leave the ISR by the controller's own step, as in fencing** | Chosen. The watermark passes the replica only after the leader has seen that record. All that is new on a leader can only keep a follower *out*, so every state is one that Kafka reaches with a follower that is 30 s behind |
| Who decides | Each leader, by `AlterPartition` | No limit for the cluster could be kept, and a new leader would know nothing |
| | The controller, once two leaders agree | The first design. With three brokers and one busy leader there is no second. And among 48, two are too few |
| | **The controller, once half of the leaders that can judge agree** | Chosen. It costs a call a second from each busy broker, which writes no record unless somebody is accused |
| A slow leader | It yields its leaders, and stays in sync | The first design. Kafka's preferred elections would undo it. Filtering them leaves that task repeating every 10 ms once 1,000 partitions are displaced, by reading. Not built |
| | **It leaves the ISRs like a slow follower** | Chosen: one note, one gate, and nothing can elect it. The price is an under-replicated partition whose third replica is in fact current |
| Who sees a slow leader | The writer, in its answers to receipts | The first design. It needs a new message between the clusters, and its wait includes the followers' part |
| | **The leader itself:** its backlog's age, and its answers' time in transit | Chosen. Both were measured already |
| Another replica fails | End every bypass | The first design. If the one that failed is the leader, nobody can admit the gray one, and it slows 700 other partitions again |
| | **The gate opens for each partition that is short,** and early fencing counts the bypassed replica as one to spare | Chosen. The ISR is below its minimum until it has joined, so no receipt is given. Kafka would do the same 8 s later |
| A promotion | Admit it at once | No. The new writer's watermark would wait for its backlog, and it could be elected without the cut on its disks |
| | **The bypass outlives the flip,** until the broker keeps up and has synced | Chosen. None begins on a writer |
| The gate's hook | `isFollowerInSync` alone | Not enough: the watermark also waits for a replica outside the ISR that was caught up in the last 30 s. `isReplicaIsrEligible` decides both |

## Figures

One run each, on one machine at a load of 55 to 120, with 60 ms between the clusters. `by-hand/gray_brokers.py` has 2 x 6 brokers, and a producer for each of 24 partitions. A write took 0.10 s with no fault.

| Fault | Bypassed | Writes |
|---|---|---|
| 2 x 3: a follower is frozen for 0.8 s of each 0.9 | After about 10 s | Before that half the rate, and up to 5.3 s. Afterwards the full rate, and 0.14 s at most, against 0.22 with no fault |
| One broker's line carries half of its share | As a leader, within 10 s. It led again a minute later | The longest took 5.0 s, or 5.5 with the final rule, and then 0.2. Without a bypass 23 s after 40 s, and growing |
| A third of the brokers have the drill's stutter, for 60 s | Nobody: it delays by 100 ms unless the machine is saturated | Typical 0.15 s, slowest 1% 0.3 |
| A third are frozen for 0.7 s of each 0.8, for 60 s | One, which is the limit, from the 9th second until after the fault. Two changes in all | Typical 0.44 s before, 0.12 to 0.16 later. The slowest 1% stayed at 1.6, on the other's partitions |

`BypassRuleTest` has the worst case for thrashing: of 24 brokers 8 are slow three quarters of the time, and each looks well whenever it is bypassed. On three seeds there were 62 to 64 changes in the first quarter of an hour, and 24 to 26 in the second.
That is four places, each changing hands every five minutes.

## What went wrong

- **A broker was forgiven while it waited for a place.** The doubling was forgotten ten minutes after a return, and with more slow brokers than places one waits that long. One seed had 34 changes in the second quarter. The ten minutes now count from when it was last found slow.
- **The first rule never found a slow leader,** though its simulation did. It judged a copy only at looks when that had heard of new records. On a narrow line the answers grow, and come seconds apart. Only the run on real processes showed it.
- **It then found a sound one,** [on a line that was just full](bugs/full-line-bypasses-a-sound-broker.md). The late broker had to take in about as much as some timely one, and now must take in clearly less than most.

## Left

1. **A bypassed broker may fall far behind,** since nothing waits for it. If another replica then fails, those partitions stall until it has caught up, and the link degrades after 10 s. Without the bypass they would have been slow all along.
2. No bypass begins while an old writer rejoins after a switchover. One does [after a failover](rate-of-a-rejoin.md).
3. A broker with one slow disk among several is late in under half of its logs, and is not found. Nor is a follower at a replication factor of 2, or where both followers are as slow. Nor is a slow leader that still takes in as much as the others.
4. A writer that is slow only towards the standby [can make its twin look slow](bugs/sound-leader-bypassed-for-its-writer.md) as a leader. A slow path to one broker looks the same from either end.
5. A failover still waits for a bypassed broker's sync. And a bypass ends if nobody can compare the broker, as while the third replica is down.
6. It has not run at 2 x 48, or against a machine that is short of processor time at its full load. The simulation of logs has one scene of it (`BypassSimulationTest`), which loses acknowledged records if the leader drops the follower before the controller has.
7. Refusing a late partition's batches, so that they do not hold up their connection's others, is not built. It would help for the 5 to 10 s before a bypass, and beyond the limit of a sixth. It touches the guards against duplicates, and [was not the cause](hot-logs-and-slow-followers.md) at full size.
8. `logs/slow_standby_broker.py` fails if early fencing does not count the bypassed replica. Its check of the gate has not been run against a build without the gate.
