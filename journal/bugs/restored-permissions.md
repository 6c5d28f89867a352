# A restored cluster honours revoked users and grants

IDs: K77, 0.5.0 K64, 0.5.0 K65, 0.5.0 K66, 0.5.0 K67
State: partly fixed
Found by: a model testing release 0.3.0 by reading its code and journal

## How it showed

Staged: a grant was revoked on both clusters, and the standby restored from an earlier backup behind a cut line. The user read it until the line was back.

## Cause

The revocation exists only on the other cluster, and a restore looks like a restart.

## Fix

A cluster that has restarted gives out no linked record or offset [until another party confirms it](../metadata-that-may-be-old.md). The witness need not carry revocations for that,
only the stamp, so the first verdict, that no fix was possible, was half wrong. Brokers also hang up on the link's users wherever a listener serves nothing else (`UnconfirmedLogins`).
A direct listener beside unlinked topics must stay open through an ordinary restart, and nothing tells a revoked user from the others there. A failover opens the backup's permissions, which are then all that exist.

A restored writer opened the logs that the standby found unchanged, and the revocations came back by themselves. That was taken for a race of one round trip, and a first case with 9,000 revocations never lost it.
But a writer that cannot log in to the standby served a revoked user for as long as that lasted. The standby now has the writer merge its permissions before it confirms any log.

A standby's backup from its last two stamps, or from behind a cut line, passed for new. So did any backup if the writer was restored too and the witness then restarted, which the simulation reached [at seed 2231](../only-a-named-cause-degrades.md#checks).
A broker whose files are copies now refuses the witness's word. That alone would miss a volume's snapshot, so a standby's brokers also raise the pulse that a writer's do, and take the word only if their disks have the last one.
In the simulation `ANY_DISK_IS_CURRENT` weakens this rule, and breaks `OLD_METADATA_SERVES_NOBODY`; raising the pulse is a stand-in there. Left: a snapshot since the witness last heard of the standby, which is once a second, or any once the witness has restarted.

A broker that is not confirmed also hangs up on a request that describes a linked group or topic by name: its members, settings, partitions or producers.
It still lists the names of groups, and answers Metadata, which has topics' partitions. A short list would be a wrong answer, and an error for one topic makes a Java group rebalance.
Hanging up on Metadata that names a linked topic was built and dropped. After an ordinary restart behind a cut line, an entitled client then got no metadata within 20 s, and a client asks for its unlinked topics in the same request. A revoked user would only have had to ask for all topics.

## Test

`cases/permissions/restored_standby_grants.py`. It also requires that the revocation applies again once the line is back.
`restored_standby_logins.py` has the hang-up; without it the revoked user listed the topic.
`restored_writer_grants.py` has the writer. `recent_backup_of_a_standby.py` has a snapshot and a copy; without the fixes each served the denied user, and described the group. It ends as the expected failure for a restarted witness and for Metadata.
`snapshot_since_the_last_pulse.py` is the one for the last second, which it stretches by a cut line to the witness.

## Cost

A standby that restarts as a whole, out of reach of both the writer and a witness that has heard the writer, cannot be read until a failover. Nor can one whose files were moved, or that lost its last pulses with its power, while the writer is away.
A restored writer stays closed until it can dial the standby.
