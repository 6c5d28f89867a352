# Changed tests of 0.6.0, checked by a model that changed none

Each existing test that changed or went after `44c1d496`, judged by reading: is it as strict, and can it race on a slow, busy machine?

## Changed or deleted

| Test | As strict? | Can it race? |
|---|---|---|
| `clients/withdrawn_offsets` | Stricter | **It could, and is mended.** A waking closes the connection 2.5 s after the adding of a group. Offsets that took longer dialled again, and nothing woke that connection. The new step now sends no offsets, and the older steps send theirs on another connection |
| `flips/new_writer_loses_power` | Stricter: the lost news is forced, and a log is emptied | No longer by the kill's moment. The gateway misses a word that is split between two reads, which takes a message above 64 KiB |
| `links/writer_dies_in_a_deletion` | Yes. The old check now applies to Kafka Streams' purges, since other deletions are noted, and those have two new checks | As before, 2 s must suffice for a call between the clusters. They now count from the note |
| `permissions/revocation_of_a_mighty_user` | Stricter. The old checks run behind a cut line, the only place where that state is left | Only if the standby's driver takes over 5 s to answer, when the writer goes ahead by design |
| `producers/epoch_issued_twice` | Stricter. The epoch is still issued twice, by another way, and a second ID must be renewed | No |
| `producers/adding_lost_with_the_power` | Yes. A new producer ID would pass its old check by itself, so it now asks the old instance to go on | No |
| `producers/overtaking_batches` | Stricter | No false failure short of eight late calls in a row. On a slow machine it can pass without the fix |
| `links/region_with_two_links`, `platform/monitoring`, `LinkLifeIT`, `ArchitectureTest` | Only added to | No |
| `by-hand/restore_without_own_groups`, deleted | It was an expected failure. `groups/restored_topic_of_own_share_groups` now demands the right answer | No |
| `support/linking`, `misspelling`, `nodes`, `restores` | The same defaults and limits | No |
| `flips/silent_region` | Stricter: every default producer must cross, and that failure does not match the known one | If the failover and 5 s of quiet take over 60 s, or a producer is starved through the 20 s of the call |
| The `chaos` profile | Yes. Its silent failover had always given every client the short timeouts, and the new line keeps that. So no drill with faults has called producers, since those with short timeouts are not lured | No |
| `NeighboursTest` | A standby that is not level now greets, and the count is exact | No |
| `MonitoringFilesTest`, `ConsoleTest`, `WitnessClientTest`, and those that only follow a constructor | Yes | No |
| The protocol's simulation | A new invariant, and half of the seeds are large links. `LEVEL_GRANTS_DEGRADED` lost its seed; `UnheardDegradingTest` breaks the same invariant by a story. The random search is so no longer shown to find it | Seeded |
| The logs' simulation | The old seeds keep their count and promises. Synchronous ones draw a new step, so their schedules differ | Seeded |

## New

| Test | Can it race? |
|---|---|
| `logs/slow_standby_broker` | It depends most on the machine: the product must tell a stuttering broker from starved ones within 180 s, and writes must end within 40 s while that broker is needed |
| `CalledClientsIT` | **Yes, by reading.** A client that is starved for longer than the 5 s hold is let go. If that falls just before the failover, only its timeouts of an hour would move it |
| `producers/offsets_after_a_broker_left` | Only if the client takes over 1.5 s to read an answer, since it is woken once |
| `flips/copied_before_the_raise`, `producers/kept_without_its_offsets`, `PushIT` | None found |
| New unit tests | None uses a clock, a thread or an unseeded random number |
