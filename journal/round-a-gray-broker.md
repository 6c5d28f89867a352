# Going round a gray broker: a design, not built

A broker of the standby that is slow, but answers, [no longer degrades the link](only-a-lost-standby-degrades.md). It still slows the 250 partitions that it leads and the 500 that it follows, and through them most producers' connections.
All of this is by reading. `sandbox stutter` makes such a broker.

## What is there to build on

| Part | Does |
|---|---|
| `TwinlogSessions#planLeaving` | Takes a broker out of chosen topics' ISRs by Kafka's own step, never below `min.insync.replicas`, and moves its leaders. `SilentBrokers` uses it |
| `AbsentFollowers` | Ends the watermark's wait for a replica that has just left. The replica's next fetch at the log's end undoes that |
| `Neighbours`, `SilenceReports` | Reports to the controller, which acts only if several agree |
| `SendReceipts.Heartbeat` | Names the standby's broker to the writer, five times a second |
| `Store.YieldLeaders` | Moves a broker's leaders, and leaves the ISRs alone |

## A slow follower

1. **Judge brokers, not partitions.** A follower fetches all of a leader's copies in one request. Each leader notes, for each follower, how long after the quicker one it reaches the same ends. A follower that is 300 ms later in most of a second's looks is reported.
   One that a move throttles is outside the ISR, and is not judged.
2. **The controller decides,** once two leaders agree, so that a slow leader does not drop sound followers. Leaders that each decide alone could not keep a limit for the cluster.
   It stores a note with the broker and the end of its absence, in one batch with `planLeaving`. The receipt then rises only after the leader has seen the shrink, as in Kafka.
3. **One gate admits:** `JOIN_ISR` refuses a broker with such a note, on whichever leader. The watermark must not wait for it either, which needs a hook on Kafka's test of eligibility: forgetting once is not enough for a replica that fetches.
4. **It returns** after 10 calm seconds, twice as many each time, up to five minutes. Being outside the ISR it still fetches, so its leaders can go on judging it.
5. **Limits:** a sixth of the brokers, or one, and never two replicas of a partition. Where a third are slow, the slowest keep their notes, and no note is ended to make room. That is what keeps it from thrashing, and a simulation should count ISR changes a minute.
6. **Any note ends at once** when another replica of its partitions is reported silent. Until the gray one has joined, the silent one is needed and stays, so the stall is longer by that catching up. A promotion ends the notes once the broker has synced its logs.

The simulation of logs should fail if the receipt rises before the shrink is stored, and if a note is forgotten at a change of leader.

## A slow leader

Step 2 moves a broker's leaders too, but a broker that is slow only as a leader is seen only by the writer. Let the answer to `SendReceipts` carry the writer's median wait for that sender, and let the standby's driver compare those.
One that is over 1 s late three times in 10 s, while most are not, yields for five minutes under the same limit. The same note must stop `Homecoming` and Kafka's preferred elections. Nothing yields from the preparation of a switchover until its epochs are raised.
A slow *writer* makes its twin look slow. So the wait must count from the local mark, as `Lateness` does, and a yield that did not help should not be repeated for the next leader.

## What to measure first

On 2 x 12, with one stuttering broker: a write's p99 on partitions that it leads, follows, or has no part in. If the last are as slow as the others, the producers' connections are the limit, and refusing late partitions early comes first.
