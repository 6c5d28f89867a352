# A backup from before a change of topics went by the old ones

IDs: op5-3, hist5-5, 0.5.0 K45
State: fixed, but for a volume's snapshot that reaches nobody, and any backup that reaches only a witness which missed the change
Found by: a model testing the operator's tools, and one testing histories of clients' requests

## How it showed

After a failover, the old writer was restored from before `link alter` had added a topic. It was deposed and in touch with the new writer, and both clusters acknowledged writes to that topic.
`rejoin --dry-run` named none of them (op5-3).

A standby was restored from before a topic left the link and two switchovers. Its copy of that topic was never cut, so a transaction hung in it (hist5-5).

## Cause

`Transitions.react` compared the topics only within one generation. A deposed cluster kept its own until the rejoin, and a standby took those of a later generation without a release.

## Fix

A deposed cluster takes the new writer's topics and groups as soon as it hears of them. A standby releases the copies that have left before it takes a later generation.

Until it hears of the other cluster, such a backup still takes writes to the added topic, as one from [before the link](backups-older-than-the-link.md) does to all.

## Test

`LastResortTest.aDeposedBackupClosesWhatTheLinkHasGainedSince` in the simulation, `TransitionsTest.aStandbyThatMissedAFlipFirstCutsTheCopiesThatHaveLeft`, and
`cases/links/backup_before_an_added_topic.py`. Each fails without the fix. The script of hist5-5 passes.

## Cost

None.

## Since 0.5.1

Each driver tells the witness its links' topics once a second. A broker whose link leaves some out asks for the other cluster's word at its start, and hangs up on writes to the topics that it has missed (`MissedTopics`).
Writes to unlinked topics wait for that one call, for 5 s at most. The case now restores behind a cut line.

Closing every unlinked topic until the link is confirmed would cover a silent witness too. But a cluster that has only restarted would then stop applications that have nothing to do with the link.

The first form knew only its own link. `LostRegionIT` then took the wait for that call for the closing of a backup from before a second link, and saw a write pass after it.

## Copied files that reach nobody

A broker whose files are copies now also asks the other cluster, and takes no unlinked write until it has a word or its link is confirmed. `twinlog-copied` keeps that doubt through a restart.
The case starts the backup twice in isolation, and fails without the fix. The first form failed it too: a call that the driver had made before its metadata was current ended, and passed for the first call.

It costs the unlinked writes of a cluster whose files were moved, or had their owner set at its start, while both other sites are away. `check` shows `topics-missed` and the command that goes on.

A volume's snapshot is byte for byte a cluster that has restarted, and that one must serve its unlinked topics. `by-hand/snapshot_before_an_added_topic.py` shows both, and is an expected failure.
