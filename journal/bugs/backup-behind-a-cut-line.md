# `lost` was complete after a restore from a backup taken behind a cut line

IDs: op3-2
State: fixed; open if the witness has forgotten
Found by: a model testing the operator's tools

## How it showed

The writer went on behind a cut line, was backed up, acknowledged 100 more records and died. Restored and rejoined, it made `lost` say complete, with 10 of 110 records.

## Cause

A restore was known by a log below its cut or by the stamp, which stands still while the standby is away.

## Fix

While the stamp stands still, each broker with a lease raises a number on its disks once a second, and then tells the witness. At its start it compares the two.
If its disks have less, the rejoin records that as it does a power failure.

The witness keeps nothing on disk. If it was restarted, or does not answer at the rejoin, the backup holds exactly what a writer that died at that moment would, and `lost` is complete.
The new writer could fetch the numbers at the failover and store them; that was not built.

## Test

`cases/replay/backup_behind_a_cut_line.py`. `WitnessLedgerTest.aRestartForgetsThePulses` shows what is open.

## Cost

While the standby is away, a small synced file and a call to the witness each second, for each broker and link. One broker on an old disk makes `lost` incomplete too, though its replicas may have it all.
