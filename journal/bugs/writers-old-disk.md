# An old disk in a writer's broker brought a dropped suffix back

IDs: hist5-3, blog5-4
State: fixed
Found by: a model testing histories of clients' requests

## How it showed

After a failover, a rejoin and the switch back, a broker of the writer got the disk that it had before the rejoin, and led: as the only replica, or by an unclean election. Both clusters then served
the 20 records of the suffix again. The standby moved its 200 later records to quarantine, and `check` passed.

## Cause

An election truncates by the notes on replicas that were absent at the rejoin, and this one was not. And restores are told by a stamp in the metadata log, so restoring brokers
without their controllers passes for a loss of power.

## Fix

A new leader of the writer whose log ends in an earlier generation, and not at the cut, drops what `DroppedSuffixes` knows as a suffix. The first version asked that the log lack the cut, and so
missed a partition that the other cluster had never written (blog5-4, found by a model testing the fix).

Open: the standby still follows the old disk, as it does after any unclean election, and the rest of its copy goes to quarantine. To ask the operator instead, the writer must close that partition
and tell the standby, as it does for a stamp. That was not built.

## Test

`cases/logs/writers_old_disk.py`. Without the fix it fails on the suffix. It is an expected failure for the standby's copy. The finder's script with three brokers a side passes.

## Cost

None.

## Since 0.5.0

[The standby is the last replica](../last-replica.md) mends the open part: the old disk is in doubt, the standby finds it short, and the partition stays closed until the operator chooses.
`cases/logs/writers_old_disk.py` is no longer an expected failure.
