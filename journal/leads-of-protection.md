# Leads on protection and automatic failover, for 0.5.1

These came from a reading of 0.5.0, and from its testers of automatic failover and of overload.

## Staged

| Lead | Outcome |
|---|---|
| A witness's late grant keeps a broker from asking the standby | [A bug, fixed](bugs/slow-witness-pauses-the-writer.md) |
| `observe` notes only its first verdict | [A bug, fixed](bugs/observing-notes-one-verdict.md) |
| `rejoin` returns with the standby far behind | [A bug, open](bugs/rejoin-returns-while-behind.md) |
| A rejoin says `lossless: false` after a switchover's new writer died | Not repeated. It was killed once as it was promoted, and once as it opened. Both rejoins and `lost` said lossless |
| A stall of 22.8 s after a writer's node was killed on a narrow line | Not repeated, and so still untraced; I found no script or log of that run. `by-hand/writers_node_dies_on_a_narrow_line.py` offers 1.3 times a line of 1 MB/s. In three kills the longest gap was 11.5 s, and in three with controllers inside the brokers 13.5 s. The link was level before and after each |

## Only read

| Lead | Finding |
|---|---|
| `retractVerdict` and `replaceStandby` ignore `never` | Both pass `Draft#because`, which refuses to end protection unasked |
| Only the doubted log is excused from lateness | `WholeWriter` asks every broker |
| An unheard witness makes an addition disarm | `Joining#staged` now allows for that on a link that has been protected |
| `link alter` succeeds unheard | It waits for principals and listeners, and `NamedCausesTest` fails without that |
| A leaderless partition withholds every link's failover | `LocalCluster#leaderless` leaves out other links' partitions |
| A round of confirmations that takes over 10 s is never heard | Still so. The link then degrades, as promised. Under `never` the change times out unless a later round is quicker |
| A deposed link stops the compaction of `__consumer_offsets` | Still so, until its rejoin. It costs disk |
| Automatic failover ignores `feature-differs`, and copies below `min.insync.replicas` | `AutoFailover` looks at neither |

## Not looked at

Transactions beside a link that is in doubt or has `never`; the growth of producers' notes with each rejoin; a brake's shared debt; one request that creates a linked and an unlinked topic without a lease; a switchover's estimate with one hot partition.
