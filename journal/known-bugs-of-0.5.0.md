# What became of 0.5.0's known bugs

K numbers are rows of the list of 0.5.0's known bugs. The models that worked on each row gave its outcome. XF is an expected failure.
[A second reader](arguments-checked-0.5.1.md) checked the new arguments. [The last reading](changed-tests-0.5.1.md#arguments) names six rows that still have a fix to try, whatever this table says.
The rows about loosened checks are [with the changed tests](changed-tests-0.5.1.md). [The state of 0.5.1](state-of-0.5.1.md) has the other failures that were never traced.

| Row | Outcome | Why | Test |
|---|---|---|---|
| K1 | mended | [lost-below-the-cut](bugs/lost-below-the-cut.md) | In its file |
| K2 | mended in part | The brief has open transactions aborted. The new writer replays them after a lossless failover, and exports its parts after a lossy one, [aborted-records-only-on-the-old-writer](bugs/aborted-records-only-on-the-old-writer.md) | from_the_survivor.py |
| K3 | mended | [share-acknowledgements-repeat](bugs/share-acknowledgements-repeat.md) | share_group_across_links.py |
| K4 | mended in part | Retention waits for a copy that moves; one that is away would fill the disks, [retention-overtakes-a-live-standby](bugs/retention-overtakes-a-live-standby.md) | standby_keeps_what_nobody_gave_up.py |
| K5 | mended in part | A switchover waits up to 45 s for a copy that should end by then; at a failover the records have not crossed, [topics-enter-and-leave](topics-enter-and-leave.md) | by-hand/switchover_awaits_a_first_copy.py |
| K6 | mended | [changes-that-did-not-wait](bugs/changes-that-did-not-wait.md) | In its file |
| K7 | mended | An outline of what has crossed is stored; a login or refusal cannot be hidden, [restarted-writer-shows-a-change](bugs/restarted-writer-shows-a-change.md) | links/restarted_writer_shows_a_change |
| K8 | mended | [answers-without-a-gate](bugs/answers-without-a-gate.md) | In its file |
| K9 | mended in part | The kept copies learn of the commit; the rest is refused and listed, [commit-outlasts-a-deletion](bugs/commit-outlasts-a-deletion.md) | links/commit_outlasts_a_deletion |
| K10 | mended | [The gauge is 0 at zero-loss](bugs/loss-shown-at-zero-loss.md) | platform/monitoring.py |
| K11 | mended in part | Refused through later flips; one with no commit that crossed passes after five minutes: [own-positions](bugs/own-positions.md) | degraded_link_fails_over.py; XF by-hand/past_five_minutes.py |
| K12 | no fix can exist | State in the client; three trials in [own-positions](bugs/own-positions.md) | XF own_positions.py |
| K13 | attempted and failed | Earlier: past five minutes every seek would elect: [own-positions](bugs/own-positions.md) | XF by-hand/unopened_buffer.py |
| K14 | no fix can exist | For the buffer. The 250 ms race was not attempted again: [own-positions](bugs/own-positions.md) | XF paused_buffers.py |
| K15 | no fix can exist | Two trials in [streams-stores-outlive-cut](bugs/streams-stores-outlive-cut.md) | XF streams_state.py |
| K16 | no fix can exist | [flink-source-past-the-cut](bugs/flink-source-past-the-cut.md) | XF own_positions.py (no Flink) |
| K17 | mended | A lossy failover leads it to the log's start: [members-before-the-link](bugs/members-before-the-link.md) | members_before_the_link.py |
| K18 | attempted and failed | Leading new groups back gave them a wrong log end, and was undone. Mended for share groups, for five minutes: [members-without-offsets](bugs/members-without-offsets.md) | degraded_link_fails_over.py; XF lost_group.py |
| K19 | mended | A returning member gets the log's start: [members-without-offsets](bugs/members-without-offsets.md) | unknown_starts.py |
| K20 | mended | By K19's rule, and the mark names the first of a run: [busy-through-two-failovers](bugs/busy-through-two-failovers.md) | by-hand/unread_through_two_failovers.py |
| K21 | attempted and failed | Three earlier forms: [kept-members-successor](bugs/kept-members-successor.md) | XF by-hand/late_restart.py |
| K22 | no fix can exist | Reading again is the safe side of K21's equal histories: [kept-members-successor](bugs/kept-members-successor.md) | XF OwedResetsTest |
| K23 | mended in part | Refused through later flips, while records below the cut remain: [stale-deletions](bugs/stale-deletions.md) | degraded_link_fails_over.py; XF limits_of_a_lossy_failover.py |
| K24 | no fix can exist | One attempt in [pipeline-across-links](bugs/pipeline-across-links.md) | XF pipeline_across_links.py |
| K25 | no fix can exist | Once it has read its group, old work and new are one request: [sarama-held-at-the-cut](bugs/sarama-held-at-the-cut.md) | XF VerdictTest |
| K26 | no fix can exist | The start never crossed, [lost-take-over](bugs/lost-take-over.md) | XF lost_take_over.py |
| K27 | mended in part | A lost ID looks like the live one, [old-producer-id-returns](bugs/old-producer-id-returns.md) | LineagesTest |
| K28 | attempted and failed | Calling every retry doubtful did that to 3,000 right answers, and the twin was still not replayed, [guessed-fates](bugs/guessed-fates.md) | XF replay/limits_of_a_replay |
| K29 | mended | On following listeners: [results-lost-with-power](bugs/results-lost-with-power.md) | results_lost_with_their_start.py |
| K30 | not built | Not counting followers' reboots does not reach this case, and withholding would change F6. Both by reasoning: [results-lost-with-power](bugs/results-lost-with-power.md) | XF race results_on_an_absent_broker.py |
| K31 | attempted and failed | Earlier: a dead member stopped other groups for 53 s: [groups-leads](bugs/groups-leads.md) | XF race before_the_next_heartbeat.py |
| K32 | mended in part | For librdkafka with its own client ID: [seek-after-dismissal](bugs/seek-after-dismissal.md) | before_the_next_heartbeat.py |
| K33 | no fix can exist | The two requests share only a name; the namesake reads again: [groups-without-offsets](groups-without-offsets.md). K18's mend widens it | XF OwedResetsTest |
| K34 | no fix can exist | It never crossed. Only on a lossy link, [caveats-of-the-manual](caveats-of-the-manual.md) | XF flips/limits_of_a_lossy_failover |
| K35 | no fix can exist | [caveats-of-the-manual](caveats-of-the-manual.md) | XF limits_of_a_lossy_failover.py |
| K36 | mended | [old-writer-serves-its-suffix](bugs/old-writer-serves-its-suffix.md) | degraded_link_fails_over.py |
| K37 | no fix can exist | Two histories look alike, [commits-of-unknown-outcome](bugs/commits-of-unknown-outcome.md) | ProducersIT |
| K38 | not attempted | A choice: [caveats-of-the-manual](caveats-of-the-manual.md) | XF CausesTest |
| K39 | mended | [ids-expire-before-a-rejoin](bugs/ids-expire-before-a-rejoin.md) | forgotten_producers.py |
| K40 | no fix can exist | The bytes are gone, [complete-only-on-proof](complete-only-on-proof.md) | replay/unseen_power_loss |
| K41 | attempted and failed | Fencing fails an idle producer's next record, and own sequence numbers strand batches. A store of replayed sequences may mend it, and was not built, [retry-after-replay](bugs/retry-after-replay.md) | XF replay/limits_of_a_replay |
| K42 | mended in part | [Not lost with the power](bugs/marker-lost-with-the-power.md) on a synchronous link. After an unclean election, telling version 1 transactions apart ended wrong ones, and was taken out: [lost-markers](lost-markers.md) | marker_of_a_degraded_link.py; XF version_1_marker_that_never_crossed.py |
| K43 | mended in part | Version 2; version 1 if the marker had crossed, or [was written before a loss of power](bugs/marker-lost-with-the-power.md), [hanging-at-a-lossless-failover](bugs/hanging-at-a-lossless-failover.md) | commit_without_its_marker.py, marker_of_a_degraded_link.py; XF version_1_marker_that_never_crossed.py |
| K44 | mended in part | No default can work; [`check` fails without `link.id`](bugs/backups-older-than-the-link.md) | links/backup_with_link_id.py |
| K45 | mended in part | [Copied files wait for a word](bugs/backup-before-a-change-of-topics.md); a volume's snapshot looks like a restart | links/backup_before_an_added_topic.py; XF by-hand/snapshot_before_an_added_topic.py |
| K46 | mended in part | [The writer's own stamps count](bugs/restored-writer-writes-at-once.md); if both lost the witness it looks like a restart | LostStampsTest; XF AlikeHistoriesTest |
| K47 | no fix can exist | [Histories that look alike](bugs/backup-behind-a-cut-line.md) | XF CustodyTest |
| K48 | no fix can exist | [Nothing in the machine shows the suspension](caveats-of-the-manual.md) | XF SuspendedWriterTest |
| K49 | mended in part | [Callers show its last answer](bugs/witness-resumed-from-a-snapshot.md); the rest looks alike | PinnedWitnessTest; XF AlikeHistoriesTest |
| K50 | mended | [The first pin settles like any other](bugs/two-witnesses-before-the-first-pin.md) | PinnedWitnessTest, by-hand/two_witnesses_before_the_pin.py |
| K51 | no fix can exist | [An operator's word, and clocks](bugs/limits-within-the-promises.md) | replay/false_lossless_verdict.py |
| K52 | no fix can exist | The histories look alike, [election-never-heard-of](bugs/election-never-heard-of.md) | drill `failover-unclean` |
| K53 | mended in part | Not for an ID that last wrote unlinked topics: letting that start wait was built, and stopped unlinked applications, [start-of-an-unknown-id](bugs/start-of-an-unknown-id.md) | start_that_crossed_elsewhere.py; XF start_of_an_unlinked_id.py |
| K54 | mended in part | The lowest candidate counts; a group that only read the successor keeps its offset, [restored-with-a-successors-offsets](bugs/restored-with-a-successors-offsets.md) | LastOffsetsTest, with XF |
| K55 | no fix can exist | An operator's false word, [shared-producer-ids](bugs/shared-producer-ids.md) | none |
| K56 | no fix can exist | Such a client checks no position, as after stock Kafka's unclean election, [readers-across-a-relink](bugs/readers-across-a-relink.md) | none |
| K57 | no fix can exist | [torn-by-an-election](bugs/torn-by-an-election.md) | AbortRangeAdviceTest |
| K58 | no fix can exist | The operator's word, [marks-outlive-their-history](bugs/marks-outlive-their-history.md) | none |
| K59 | mended in part | Without direct writes a segment of up to 64 MiB is copied, [answer-changes-in-its-socket](bugs/answer-changes-in-its-socket.md) | SentPagesTest, with XF |
| K60 | mended | [offsets-only-transaction-is-ended](bugs/offsets-only-transaction-is-ended.md) | In its file |
| K61 | mended in part | Markers pass the fence, and a late lifting is undone within a round; Kafka cannot refuse it ([lifted-fence-returned](bugs/lifted-fence-returned.md)) | migration/late_lifting |
| K62 | mended | Dropped records are kept and named ([migration-follows-a-loss](bugs/migration-follows-a-loss.md)) | migration/source_loses_records |
| K63 | no fix can exist | What never crossed, short of waiting for it, as a synchronous link does | XF flips/limits_of_a_lossy_failover |
| K64 | no fix can exist | The backup's permissions are all that the survivor has ([restored-permissions](bugs/restored-permissions.md)) | none |
| K65 | mended in part | Linked groups and topics are not described by name. Metadata is answered: refusing it was built, and stopped entitled clients ([restored-permissions](bugs/restored-permissions.md)) | XF permissions/recent_backup_of_a_standby |
| K66 | mended in part | Copied files and old pulses refuse the witness's word; a snapshot of the last second passes ([restored-permissions](bugs/restored-permissions.md)) | permissions/recent_backup_of_a_standby |
| K67 | mended | [restored-permissions](bugs/restored-permissions.md) | In its file |
| K68 | no fix can exist | Trust in the other cluster's login ([trust-between-clusters](bugs/trust-between-clusters.md)) | none |
| K69 | mended | [standby-prunes-users](bugs/standby-prunes-users.md) | In its file |
| K70 | mended in part | A stored denial; not where names without ACLs are open ([wide-acls-reach](bugs/wide-acls-reach.md)) | permissions/quarantine_without_the_agent, by-hand/grant_after_the_removal.py; XF OwnTopicsDenialTest |
| K71 | mended | [subnet-acls-on-kafka-4.3](bugs/subnet-acls-on-kafka-4.3.md) | In its file |
| K72 | mended | The driver looks at each voter's handshake ([controller-certificates](bugs/controller-certificates.md)) | permissions/controller_certificate |
| K73 | mended | [deposed-leader-calls-the-writer-short](bugs/deposed-leader-calls-the-writer-short.md) | In its file |
| K74 | no fix can exist | Staying closed is the safe answer; opening would issue offsets again, [last-replica](last-replica.md) | logs/writer_loses_power |
| K75 | attempted and failed | [No fix can exist for the witness's restart](bugs/witness-restarts-after-the-writer.md); for the standby's, a stamp passed an image that lacks records | XF flips/witness_restarts_after_the_writer.py, RestartedStandbyTest |
| K76 | not attempted | [Costs time only](a-dead-standby-broker.md), within S5 and S10 | by-hand/routine_keeps_zero_loss.py |
| K77 | mended | [No client is sent ahead](bugs/switchover-waits-for-no-controller.md); one that asks the standby itself still goes there | RouteTest, by-hand/clients_at_a_silent_new_writer.py |
| K78 | mended | [writes-wait-unannounced](bugs/writes-wait-unannounced.md) | In its file |
| K79 | not attempted | [Sarama's retries end after 1 s](traps-and-applications.md); the build has no Go | none |
| K80 | not attempted | It costs time only, and `never` refuses it, [topics-enter-and-leave](topics-enter-and-leave.md) | none |
| K81 | refuted | Its script passes on ac724613, by reading through the staged join, [added-topics-are-torn](bugs/added-topics-are-torn.md) | by-hand/relinked_topic_holds_up |
| K82 | mended in part | Hidden on both clusters, twice, for any worker; not for tasks with their own IDs ([connect-task-fails](bugs/connect-task-fails.md)) | producers/connect_source_in_a_transaction |
| K83 | mended | [retry-below-an-acknowledged-batch](bugs/retry-below-an-acknowledged-batch.md) | overtaking_batches.py |
| K84 | attempted and failed | Earlier, in the model; admitting unknown IDs lets fenced ones in, [renewal-lost-between-links](bugs/renewal-lost-between-links.md) | SuccessionTest |
| K85 | mended | In the simulation only, [open-after-a-torn-election](bugs/open-after-a-torn-election.md) | LogSimulationTest, seed 4079516 |
| K86 | mended | Earlier: the switchover gives up in 2 s, [switchover-waits-for-share-state](bugs/switchover-waits-for-share-state.md) | share_state_away_at_a_switchover.py |
| K87 | no fix can exist | [A broker that can confirm no pin cannot know that it was replaced](pinning-the-witness.md), unless every change of pin waits for dead brokers | `PIN_NEVER_LAPSES` |
| K88 | refuted in part | It showed again. 15 of 24 answers are proven true, and the rest were probably on their way as the log regrew, [out-of-range-after-two-elections](bugs/out-of-range-after-two-elections.md) | TearsTest, by-hand/two_unclean_elections.py |
| K89 | mended | [coordinators-epoch-moves-at-a-start](bugs/coordinators-epoch-moves-at-a-start.md) | In its file |
| K92 | attempted and failed | A member that stops at a take-back is reproduced, and looks like K114. The pipeline and the lost partitions were not staged ([librdkafka-locks-up-at-a-dead-leader](bugs/librdkafka-locks-up-at-a-dead-leader.md)) | XF by-hand/readers_at_a_take_back |
| K94 | not reproduced | Three more runs of the failing command passed. Its suspected cause [is mended](bugs/marker-overtakes-a-write.md) | none |
| K95 | not reproduced | The race found by reading was mended before, and K36's rule now also stands in its way, [suffix-read-as-a-rejoin-begins](bugs/suffix-read-as-a-rejoin-begins.md) | LeasedProtectionsTest |
| K101 | refuted | [The take-back says lossless](bugs/take-back-ignores-never.md) | links/never_means_never.py, SynchronousTest |
| K102 | attempted and failed | Neither seed loses a record. One cure was built and dropped, and two more were rejected by reasoning, [wide-waivers](bugs/wide-waivers.md) | XF LogSimulationTest |
| K107 | not attempted | Shown on stock Kafka: 1 of 20 default transactional producers in 130 s | by-hand/on_stock_kafka |
| K108 | mended in part | Idempotent Java producers are made to ask again; not measured among 48 brokers ([flips-at-full-size](flips-at-full-size.md)) | clients/region_returns |
| K111 | mended | On one machine: [brokers leave room for another's backlog](bugs/rejoin-starves-under-load.md) | PushbackTest, by-hand/rejoin_on_a_full_line.py |
| K113 | left | It is speed: [rate-targets](rate-targets.md) | The benchmarks |
| K114 | attempted and failed | With the dead IDs kept, 13 and 2 of 150 stopped, against 1 ([librdkafka-locks-up-at-a-dead-leader](bugs/librdkafka-locks-up-at-a-dead-leader.md)) | XF by-hand |
| K117 | not attempted | Shown on stock Kafka: 1 of 20 default transactional producers in 130 s | by-hand/on_stock_kafka |
| K118 | not attempted | Not on stock Kafka, nor at a lossless failover with today's settings (5 of 5 in 12 s). With the old 2 s trigger 2 of 5 died on a pair, and none on stock | by-hand/on_stock_kafka |
| K121 | the client's | Shown on stock Kafka, in 1 of 150 dismissals | XF by-hand/streams_fenced_twice |
| K123 | not attempted | Stock Kafka's client discards the errors too, but at 400 partitions all read on within 31 s | by-hand/on_stock_kafka |
| K139 | refuted | Unit test only: the producer's next marker decides, wherever it lies, [lost-below-the-cut](bugs/lost-below-the-cut.md) | RangeReplayTest |
| K140 | mended | A new driver waits for shadows, [accepted-restore-skips-shadows](bugs/accepted-restore-skips-shadows.md) | PointFollowerTest |
| K141 | mended | [truncation-never-ends](bugs/truncation-never-ends.md) | In its file |
| K142 | mended | [Refused until `accept-restore`](bugs/backup-replaces-its-standby.md) | LostStampsTest, by-hand/backup_replaces_its_standby.py |
| K143 | refuted | By reading only: [d949e0dd closed the gap before 0.5.0](bugs/deletion-just-after-a-failover.md) | none |
| K144 | mended in part | A stall of up to 3 s is outwaited; stock Kafka loses it at any. Refusing for good was built, and stopped idle producers, [overtaking-batches](bugs/overtaking-batches.md) | through_two_lossless_flips.py; XF by-hand/stalled_first_batch.py |
| K145 | mended in part | No fenced instance goes on. In 1 of a model's 300,000 seeds a live one is fenced, [id-changes-links-at-a-switchover](bugs/id-changes-links-at-a-switchover.md) | by-hand/id_changes_links_in_a_transaction.py; XF SuccessionTest |
| K146 | refuted for groups | Late transaction coordinators are not staged, [stale-shadows](stale-shadows.md) | by-hand/late_coordinators.py |
| K147 | mended in part | The index's leader voids a late entry; its pieces can outlast a purge, [late-save-replaces-the-quarantine](bugs/late-save-replaces-the-quarantine.md) | LateEntriesTest, by-hand/late_index_entry.py |
| K148 | not attempted | By reading: a writer without a lease refuses unclean elections, so the election came before the failover, and that loss is the operator's and not the failover's, [complete-only-on-proof](complete-only-on-proof.md) | LeaselessIT (the refusal); no XF |
| K149 | mended | [points-and-stale-marks](bugs/points-and-stale-marks.md) | MarkerOrderTest, producers/late_marker.py |
| K150 | mended | [lost-below-the-cut](bugs/lost-below-the-cut.md) | In its file |
| K151 | mended in part | Only members known to be quick get the short session; librdkafka's own session is client state: [slow-member-loses-its-place](bugs/slow-member-loses-its-place.md) | replaced_at_a_flip.py |
| K152 | no fix can exist | The state is the registry's: [traps-and-applications](traps-and-applications.md) | by hand |
| K153 | mended in part | The loss is gone; the five minutes' refusal is wider: [dismissed-members-commit](bugs/dismissed-members-commit.md) | degraded_link_fails_over.py |
| K154 | mended | [new-writer-loses-power](bugs/new-writer-loses-power.md) | In its file |
| K155 | mended | [short-writer-degrades-by-itself](bugs/short-writer-degrades-by-itself.md) | In its file |
| K156 | no fix can exist | [Unless every write is synced](protection-states.md) | none |
| K157 | mended in part | [`former.witnesses` shuts the old witness out, and `check` asks for it](bugs/backups-older-than-the-link.md) | links/backup_with_a_former_witness.py; XF AlikeHistoriesTest |
| K158 | mended | The offline coordinator takes the same path, and is not staged, [group-left-to-another-link](bugs/group-left-to-another-link.md) | inherited_group.py |
| K159 | mended | [clone-serves-a-truncated-file](bugs/clone-serves-a-truncated-file.md); no test needs the pinned point | platform/rehearsal_ends.py |
| K160 | mended in part | Events are stored until sent; truncations and gaps are still not sent ([webhook-events-died-with-their-broker](bugs/webhook-events-died-with-their-broker.md)) | platform/settings_are_obeyed |
| K161 | mended | `check` fails in both directions, for IDs that the writer has ([closed-by-an-acl-that-stays](bugs/closed-by-an-acl-that-stays.md)) | permissions/standby_closes_transactional_ids |
| K162 | mended in part | Revocations cross, and a grant made again returns. Passwords and cluster rights stay, as A5 promises ([all-on-the-cluster](bugs/all-on-the-cluster.md)) | XF permissions/revocation_of_a_mighty_user |
| K163 | not attempted | A choice | none |
| K164 | no fix can exist | [A new witness cannot know of a seal](disarming.md); `link disarm` is the way | platform/maintenance.py |
| K165 | mended in part | [Asked again through the writer](bugs/seal-whose-answers-are-lost.md); an isolated standby cannot know | flips/seal_whose_answers_are_lost.py |
| K166 | no fix can exist | Its commit equals a stale one; K11's mend widens it: [old-positions-believed](bugs/old-positions-believed.md) | XF VerdictTest |
| K167 | no fix can exist | The offset is on no disk; it is a refusal with a way on: [short-offsets-shadow](bugs/short-offsets-shadow.md) | XF short_offsets_shadow.py |
| K168 | no fix can exist | Only the lost start had the timeout, and a shorter guess ends live producers, [lost-transaction-timeout](bugs/lost-transaction-timeout.md) | after_link_delete.py |
| K169 | mended | [hanging-at-a-lossless-failover](bugs/hanging-at-a-lossless-failover.md) | In its file |
| K170 | mended in part | Where the point covers the offset: [closed-partition-holds-group](bugs/closed-partition-holds-group.md) | closed_partition.py |
| K171 | mended in part | [Refused after 18 s, not 45](bugs/slowed-and-then-refused.md) (earlier work) | OverloadTest |
| K172 | left | It needs a feature: [migration](migration.md) | none |
| K173 | not attempted | [Epochs have 31 bits](bugs/last-generations.md); guards only | GenerationsIT, LinkSizeTest |
| K178 | not reproduced | 30,000 seeds passed on 7c1f059c, [protection-states](protection-states.md) | ProtocolSimulationTest |
| K179 | mended | [The agent sets the buffer](bugs/degrades-at-full-size.md#the-followers-buffer); not measured | SocketBuffersTest |
| K184 | not attempted | "Unexpected key set" shows on stock Kafka, 17 times. The 5 s of failing lists are ours, in place of short ones ([short-lists](bugs/short-lists.md)) | by-hand/on_stock_kafka |
| K192 | mended | The note of a refill counts for nothing at a lossless flip: [members-lost-at-a-switchover](bugs/members-lost-at-a-switchover.md) | RefilledShadowIT |
| K193 | mended | A first point waits for every link's settlement, [point-before-the-settlement](bugs/point-before-the-settlement.md) | by-hand/rejoin_beside_an_unsettled_coordinator.py, SuccessionTest |
| K194 | mended | The alignment repeats the check, [relink-over-unproven-records](bugs/relink-over-unproven-records.md) | standby_keeps_what_nobody_gave_up.py |
| K195 | mended | A copy is distrusted once its note may be gone, [notes-too-large](bugs/notes-too-large.md) | ElectedLineagesTest |
| K196 | mended | Only markers tell the time, [replica-emptied-in-a-backfill](bugs/replica-emptied-in-a-backfill.md) | LogSimulationTest |
| K197 | mended | The serializer puts the headers back, [replay-through-an-interceptor](bugs/replay-through-an-interceptor.md) | ExactHeadersTest, replay/replay_under_quota.py |
| K198 | refuted in part | [leads-of-logs-0.5.1](leads-of-logs-0.5.1.md) says which were only read | flips/all_sites_apart.py |
