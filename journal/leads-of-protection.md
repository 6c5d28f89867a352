# Leads on protection and automatic failover, for 0.5.1

These came from a reading of 0.5.0, and from its testers of automatic failover and of overload.

## Staged

| Lead | Outcome |
|---|---|
| A witness's late grant keeps a broker from asking the standby | [A bug, fixed](bugs/slow-witness-pauses-the-writer.md) |
| `observe` notes only its first verdict | [A bug, fixed](bugs/observing-notes-one-verdict.md) |
| `rejoin` returns with the standby far behind | [A bug, fixed](bugs/rejoin-returns-while-behind.md) |
| A permission that the standby refuses stalls a switchover | No stall in two runs, but the switchover dropped it: [a bug, fixed](bugs/switchover-drops-a-refused-permission.md) |
| `Handover#insist` ends at its first failure | It does, and that is harmless: the step is tried again, and the standby does the work once. In `UnattendedTest` a switchover ends within 4 s of its fence although four calls fail |
| A link with `never` and no standby hangs unlinked transactions | Not any more: `cases/producers/unlinked_beside_a_lost_link.py` has that |
| A link in doubt does the same | Not so. The writer lost power behind a cut line, with both coordinators' logs in doubt. An unlinked pipeline started again and committed twice in 2 s. One run, with librdkafka |
| One request creates a linked and an unlinked topic without a lease | Fixed, and `cases/links/topics_made_without_a_lease.py` is that request |
| A switchover's estimate credits one hot partition with the others' rate | Not any more: `BacklogTest` has a busy partition in the same topic. Not run on processes |
| Automatic failover ignores copies below `min.insync.replicas` | It does. With one standby broker stopped, `check` failed with `too-few-replicas`, and the failover went ahead. A topic that needs three replicas had its records, and took writes once that broker was back; another took them at once. Withholding would stop both, so this stays. The manual's "not healthy itself" can be read to promise otherwise |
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
| Automatic failover ignores `feature-differs` | Still so, for the same reason as with too few replicas. What the standby could not apply does end the lossless verdict |
| Producers' notes grow with each rejoin | `Trimmer` drops a generation's notes once the quarantine has nothing of it. Until then they cost heap, which was not measured at full size |
| A brake's debt is shared, so a light producer can rest 5 s for each request | Still so, as under a Kafka quota that clients share. The brake now serves only a switchover to a lagging standby, for 45 s at most. A transaction with a timeout of 10 s may be aborted meanwhile |
