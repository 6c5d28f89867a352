# A backup from before a link, or a change of witness, takes writes

IDs: K32, 0.5.0 K44, 0.5.0 K157; guards-4, in a form of the fix
State: fixed where `check` passes and warns of no former witness; no default can work without a setting
Found by: a model testing restores and link changes

## How it showed

A standby was restored from before its link, behind a cut line, and both clusters acknowledged writes. A backup from before a second link never closed. One from
before `link alter --witness` got leases from the old witness, if that had missed the change.

## Cause

A cluster that lacked a link could have deleted it. The old witness was told of the change only while it was being made.

## Fix

The controller lists the links that it deletes, and a driver that has seen both clusters keep that list closes a peer which lacks the link. Both drivers keep a former witness's address, and tell it
of the change when it answers (`OldBackups`, carried over from the refused 0.4.0).

A backup from before the link has no address of the other cluster or the witness, and is byte for byte a cluster that was never linked and has restarted. Until it is reached, it could stay closed
only if every unlinked cluster did so at each restart. That overlooked the one thing that is not on those disks, the agent's settings file. `link.id` there names a link, and a
broker whose cluster has no link, and has not deleted that one, hangs up on applications.

| Other form | Why not |
|---|---|
| `paired=true` | It cannot tell a backup taken between two links, and it closes production at the first restart after a `link delete` |
| The broker has the controller close the whole cluster | One mistyped file would close brokers that are right |
| Closed whenever that one link is missing | A typo would close a linked cluster. As built, a typo does nothing while any link exists, and still protects |
| The agent writes the file itself | It is read-only under most deployment tools, and replaced at each start in a container |

It cannot be a default, since the ID does not exist when the agent is installed. A backup of a whole machine brings back the old file too.

## Test

`LostRegionIT`, its last two cases. `cases/links/backup_with_link_id.py` has the setting. `cases/links/backup_before_link.py` is the same story without it, and is expected to fail.

## Cost

A backup from before a second link closes for its first link too. A former witness that never answers is dialled once a second.

## Since 0.5.1

Once an upgrade has ended, `check` fails with `link-id-unset` while a broker's file lacks the setting, or names a deleted link. The install steps and the sandbox set it. `link.id=none` is the operator's word that no such backup exists.
`backup_with_link_id.py` tests that. A backup from before a second link [hears of it from the witness](backup-before-a-change-of-topics.md#since-051).

A former witness that neither cluster has reached since the change still grants to a backup. It knows just what a witness knows that was cut off from both while the writer restarted, and that one has promised to grant.
Letting it forget after a silence would break that promise, and `check` cannot tell it from one that is dead for good, which is the usual reason for a change.

`AlikeHistoriesTest` stages it in the simulation. A backup from before the clusters lost the former witness is closed by that witness's stamp. One from after it writes, which is the expected failure; a third story is the restart that looks the same.
By reading, copied files also keep closed each partition that a standby may have. So it takes a cold image, a new topic, or a writer that had no standby.

So the settings file says it, as for `link.id`. A broker treats each witness in `former.witnesses` as silent (`FormerWitnesses`), for seals as well as leases. The runbook for a new address has that step, and
`check` warns with `former-witness` until the witness has been told or every broker lists it. It only warns, since 0.5.0's steps must still end in `READY`. An installation that never changes its witness needs nothing.

`cases/links/backup_with_a_former_witness.py` follows that advice. With `CONTROL=1` it does not, and is an expected failure. The cost is one more read of the file every 2 s, and a key that 0.5.0 refuses.

| Other form | Why not |
|---|---|
| Name the present witness in the agent's file | A file that was forgotten at a change would take the witness from a sound writer. A list of former ones that is out of date stops nothing. Not built |
| A witness forgets after a silence, or a broker refuses one that missed its last pulses | A writer that restarts while both other sites are away would not resume when the witness returns, as promised. Not built |
| The same, only on copied files | A change of the files' owner at each start looks like a copy, so the same promise would break there. Not built |
| Note the witness's revision in the machine's temporary folder | It breaks no promise, but helps only a rollback of the volumes with no reboot and no new container. It would also have to be undone when both regions are restored on purpose. Not built |
