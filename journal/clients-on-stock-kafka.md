# Which of the clients' stalls need no Twinlog

Several stalls were called the client's from its source alone. `by-hand/on_stock_kafka.py` stages each in one cluster of six Kafka 4.4 brokers without the agent. Each row is one run, on a busy machine.

| Row | Staged | Seen on stock Kafka |
|---|---|---|
| K107, K117 | Five brokers freeze, with all leaders and coordinators; the sixth takes over | **The same.** 1 of 20 default transactional producers committed again within 130 s |
| history-3 | No broker answers for 8 s, under members with a trigger of 2 s | **The same.** 8 revocations among 8 members |
| K184 | A broker stops and starts three times under `listTransactions` | **The same.** "Unexpected key set", 17 times. That lists fail for 5 s after a flip is [our choice](bugs/short-lists.md) |
| K123 | An unclean election in 400 partitions with four new leaders, and `auto.offset.reset=none` | **In part.** The five consumers logged four discarded errors, and had all read on after 31 s. That is far from 12,000 partitions and 48 leaders, and minutes were not seen |
| K118 | The frozen brokers, under five Streams applications with short timeouts and a trigger of 2 s | **No.** All worked again within 21 s. None died, also at the 8 s of silence |
| A lead | A follower is frozen, and a client looks up the greatest timestamp | **The same.** It gets offset -1 while the newest record is above the high watermark |
| K121 | Ten threads with `group.protocol=streams` are stopped three times for 48 s | **No.** None died in 30 dismissals |
| K121 | `by-hand/streams_fenced_twice.py`: the same on two brokers with sessions of 2 s, and the group's coordinator wakes 50 to 500 ms after the threads | **The same.** In 150 dismissals one died of "Consumer is not subscribed", and 20 of `InvalidTxnStateException` |

For K118 the same applications went through the lossless failover of a frozen region of three brokers. With the manual's present settings all five worked again within 12 s.
With the trigger of 2 s, three did within 6 s, and two shut down with `MissingSourceTopicException`. The 75 to 91 s were not seen; a lossy failover, where the group must rebalance, was not run again.
