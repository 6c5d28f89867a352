# `lost` was complete after a restore from a backup taken behind a cut line

IDs: op3-2
State: fixed; no fix can exist for a snapshot of the devices from after the broker last reached anybody, restored without a reboot
Found by: a model testing the operator's tools

## How it showed

The writer went on behind a cut line, was backed up, acknowledged 100 more records and died. Restored and rejoined, it made `lost` say complete, with 10 of 110 records.

## Cause

A restore was known by a log below its cut or by the stamp, which stands still while the standby is away.

## Fix

While the stamp stands still, each broker with a lease raises a number on its disks once a second, and then tells the witness. At its start it compares the two.
If its disks have less, the rejoin records that as it does a power failure.

The witness keeps nothing on disk, and without its word the backup holds exactly what a writer that died at that moment would. So the disks also say at which stamp the witness last heard them.
If that is still the stamp, and the witness has forgotten or is silent for 5 s at the rejoin, a restarted broker counts as a backup.

That left the cut's first four seconds, and the last three of the writer's life. Since 0.5.0 a broker raises the number all the time, a witness without one is no proof, and a copy of a running broker's files shows by itself. [The rule](../complete-only-on-proof.md) has the options.

## Test

`cases/replay/backup_behind_a_cut_line.py`. `cases/replay/backup_that_the_witness_forgot.py` has a witness that has restarted, and one that is down.

## Cost

A small file and a call to the witness each second, for each broker and link. One broker on an old disk makes `lost` incomplete too, though its replicas may have it all.
So does a writer that only died behind a cut line, if the witness has restarted or is down.

`CustodyTest` has the snapshot from after the last word, as an expected failure.
