# `restore-topic` gave up on a wide topic that it had already restored

IDs: ci-wide-restore
State: fixed
Found by: a run of the suite on a starved machine

## How it showed

`groups/restored_topic_of_a_share_group.py` got "broker 101 did not apply its metadata in time". The topic came back a second later.
By reading, the restore then left out its last steps: the other cluster's own groups got no offsets, and the history no event. A repeat would have found no copy.

## Cause

The driver waited 15 s for its own broker to apply the rename, as for any change. That broker needed 16 s to move 300 partitions' logs, and had needed 25 s at their deletion. A deletion tries again by itself, and a restore cannot.

## Fix

A restore waits up to ten minutes for a rename that the controller has stored. The command itself still stops waiting after two, and the restore then ends without it.

## Cost

A driver whose broker applies no more metadata holds up its other work on kept copies for that long. The link does not return to zero loss meanwhile, so no failover is lossless.

## Test

`by-hand/restore_of_a_slow_rename.py` freezes the broker for 17 s as it moves the logs. The case above failed so only on a starved machine. With the fix, 600 partitions on two shared cores were restored in 31 s.
