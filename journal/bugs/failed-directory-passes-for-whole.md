# A log directory that failed and came back short passed for whole

IDs: auto-4, cutsa-3
State: fixed
Found by: a model testing automatic failover in release 0.5.0

## How it showed

A directory failed, and was mounted again without its unsynced end. The machine stayed up. Behind a cut line the writer opened the partition without 100 confirmed records, and used their offsets again. On a standby, the failover was called lossless.

## Cause

A directory with no sign of a clean stop, under the same boot ID, counted as a crash of the process alone, which loses no page.

## Fix

A failure of any directory now counts at the next start as a loss of power does. Three signs show it:

| Sign | Covers |
|---|---|
| Another directory shows a clean stop | A broker that went on and was stopped, also under an earlier release |
| `twinlog-failed-RUN` in `java.io.tmpdir`, written by a hook before Kafka acts | One that is killed afterwards, or halts at once |
| An unclean stop, and that folder has lost its files since | The same in a new container |

The first fix lacked the third. A model that tested it had an offset used again, with one directory and a new temporary folder.

The finder also proposed to compare mount IDs. They are used again after an unmount, so that was not built.

## Cost

After a disk's failure, the logs that only that broker can lead wait for the standby's comparison. Where `java.io.tmpdir` does not outlast the process, every crash counts as a loss of power.

## Test

`logs/failed_directory.py` has the second sign, and fails on 0.5.0 with offset 10 used again. `DisksTest` has all three.
