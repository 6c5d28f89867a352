# A new librdkafka member did not join while the line was cut

IDs: none
State: fixed
Found by: a model testing consumers and groups

## How it showed

With the line cut and the writer at work, 4 of 10 new members of the classic protocol that knew both clusters had no position after 40 s. That was on 0.3.0, and 3 of 10 after it.

## Cause

The writer lists the standby's brokers as spares, and the member took the look-up of its topics to one. That broker could name no writer, and hung up.
librdkafka repeats a request twice, at the same broker. If that one fails, the member joins only at the next periodic refresh, five minutes later.

## Fix

A broker that can name no writer keeps librdkafka waiting at its greeting, so the client does not take it for usable.
That is too late for a connection that was greeted just before, and over SASL, Kafka answers the greeting by itself. So a standby answers a new librdkafka connection from its last view of the writer, if that has every topic asked for.
Both clusters leave the standby out of librdkafka's first answer, which names no topic, and the standby gives that answer at once.

| Attempt | Stranded |
|---|---|
| The greeting, and the writer's first answer | 2 of 120 that started as the cut was noticed. Over SASL, 6 of 100 |
| Also the last view, with the standby listed in it | Over SASL, 16 of 60. The writer's list lacked the standby, so the client closed that connection with its look-up on it |

At first the standby was left out only while the clusters could not reach each other. Both cases then failed in CI, each for the one member that started as the cut was noticed.
The client's log shows two ways. It had learnt the standby's real ID, and the answer that it waited for there gave an alias, so it closed that connection. Or its first look-up waited
3 s on the bootstrap connection, which it closes at the answer. Either way the member's own look-up had queued up behind, and was lost.

| 100 members over SASL in the 2.5 s after a cut, on a busy machine | Stranded |
|---|---|
| Before | 7 in 5 rounds |
| The standby never in the first answer | 1 in 15 rounds |
| That answer at once, too | 0 in 20 rounds |

## Test

`cases/groups/start_behind_a_cut_line.py`, which also reads both clusters' first answers, and `log_in_behind_a_cut_line.py` over SASL.

## Cost

After a silent region's failover, librdkafka's admin calls followed in 19 to 28 s, against 0 to 10 s before, in one run each. librdkafka forgets the spares at each look-up without topics, until its next one with topics. If the writer dies in between, it finds the standby through `bootstrap.servers`.
A member that starts at the standby over SASL joins up to 6 s later, and may not see a partition that is newer than the cut until its next refresh.
