# The losses and wrong answers of 0.5.1, point by point

An independent check of 0.5.1 and a trial as a user named these. Each bug's file has its options and what is left. Cases are in `system-tests/src/test/python/cases`, and `by-hand` in `system-tests`.

| Point | Outcome | Test |
|---|---|---|
| [A retry stored twice after a failback](bugs/retry-doubled-after-failback.md) | Fixed | `clients/stored_write_is_refused` |
| [An allowed unclean election closes the partition](bugs/election-at-a-fencing.md) | Fixed | `logs/undone_election` |
| [Markers never cross a full line](bugs/markers-never-cross-in-time.md) | Fixed | `logs/slow_is_not_lost`, `SlowMarkersTest` |
| [Abandoned writes are appended](bugs/abandoned-writes-are-appended.md) | No duplicate with the manual's settings. Without idempotence 2,587 copies of 2,000 records, against stock Kafka's 15,531 | `logs/held_for_the_standby`, `by-hand/timeouts_on_a_full_line` |
| [A replaced standby returns](bugs/replaced-standby-returns.md), and several links | Fixed | `links/replaced_standby_returns`, `links/region_with_two_links` |
| [An administrator's old password](bugs/all-on-the-cluster.md) | Fixed: the standby must go first. Open while it is away, and straight at a controller | `permissions/revocation_of_a_mighty_user`, `MergePlanTest` |
| [A bare share group keeps its name](bugs/bare-share-group-keeps-its-name.md) | Fixed | `groups/share_group_has_the_name` |
| [The backup of a deleted link](bugs/backup-of-a-deleted-link.md) | Fixed, unless the witness misses the deletion | `AlikeHistoriesTest`, `by-hand/backup_of_a_deleted_link` |
| [Overtaking batches](bugs/overtaking-batches.md) | Fixed wherever a live broker has refused the first batch, now across a flip too. Otherwise open after a stall of 3 s; refusing for good was built, and lost idle producers' sends | `producers/overtaking_batches`, `clients/stored_write_is_refused` |
| [A kept copy has an undone commit](bugs/kept-copy-has-an-undone-commit.md) | Fixed | `by-hand/restored_offsets_after_a_loss` |
| [Kept offsets miss their results](bugs/kept-offsets-miss-their-results.md) | Fixed for a standby's copy, and half for a writer's | `links/kept_offsets_across_a_switchover` |
| [A restore forgets a cluster's own groups](bugs/restore-forgets-own-groups.md) | Fixed, share groups too | `groups/restored_topic_of_own_groups`, `groups/restored_topic_of_own_share_groups` |
| [A restore revives deleted offsets](bugs/restore-revives-deleted-offsets.md) | Fixed for deleted groups; for single offsets only where the standby deletes first | `links/kept_copies_have_their_offsets` |
| [An epoch issued twice](bugs/epoch-issued-twice.md) | Fixed for every new instance. Open if one that the lost records had fenced goes on | `producers/epoch_issued_twice`, `producers/adding_lost_with_the_power` |
| [A version 1 marker is lost](bugs/marker-lost-with-the-power.md) | Fixed for a loss of power. Open for an unclean election and a restore, with no new attempt | `producers/version_1_marker_that_never_crossed` |
| [The start of an unknown ID](bugs/start-of-an-unknown-id.md) | Fixed for the IDs that a link names. For the others, the fix that was built made unlinked applications wait | `producers/start_of_an_unlinked_id` is the expected failure |
| [Records deleted ahead of the standby](bugs/records-deleted-ahead-of-the-standby.md) | Fixed, but for Kafka Streams' purges and a writer without its controller | `links/timed_out_deletion`, `links/writer_dies_in_a_deletion` |
| [An unconfirmed revocation returns](bugs/unconfirmed-revocation-returns.md) | Fixed | `permissions/unconfirmed_revocation_returns` |
| [A deleted share group is refused](bugs/deleted-share-group-is-refused.md) | Fixed | `groups/share_group_has_the_name` |
| [Power fails in an orderly stop](bugs/power-fails-in-an-orderly-stop.md) | Fixed, unless the sync takes over 10 s. The finder's script is wrong, which was checked | `links/short_writer_keeps_waiting` |
| [Seed 26966](bugs/take-back-copies-settings.md) | Fixed | `NamedCausesTest` |
| [A switchover says that it is not lossless](bugs/switchover-says-not-lossless.md) | Fixed | `groups/share_group_has_the_name` |
| Found later: [a kept transaction without its offsets](bugs/kept-without-its-offsets.md) | Forced, and fixed | `producers/kept_without_its_offsets` |
| Found later: [librdkafka stands](bugs/librdkafka-stands-after-a-healed-isolation.md) | Traced, and fixed. Stock Kafka has it too | `producers/offsets_after_a_broker_left`, `clients/withdrawn_offsets` |
