# Three thousand groups

`system-tests/by-hand/many_groups.py` takes 3,001 classic groups on 3,000 partitions through three flips, with one broker a side and a 40 ms round trip. Its members are single requests. They hold about 32,000 partitions without an offset,
each of which gets a note. These are single runs on a busy machine. Each cell gives the seconds until the command ended, and until every member was back.

| Build | Switchover | Switch back | Failover |
|---|---|---|---|
| Release 0.3.0 | 2.7, 4.5 | 2.9, 5.0 | 4.1, 9.0 |
| With notes and samples | 3.8, 5.6 | 4.5, 5.8 | 3.9, 7.7 |
| The same, with saved samples | 4.9, 7.0 | 5.2, 7.7 | 3.6, 9.4 |

No switchover dismissed a member. The last run also searched the brokers' logs, and found no record too large and no failed task. So the notes may add one or two seconds to such a switchover.
The run checks time and membership. It does not check where members resume, and has no group of the newer protocols.
