# The full rate of 2 GB/s was never held

IDs: K36
State: open
Found by: a model testing release 0.2 on separate machines

## How it showed

At 2 x 48 brokers, 1,564 MB/s arrived, the standby fell 61 s behind, and a switchover was refused. No later release has run at that rate.

## Cause

The test's network was full. Whether Twinlog has a limit of its own below 2 GB/s is not known.

## Test

None can be built on one machine. With three replicas a side, that rate is 12 GB/s to disk through 96 brokers. A failure there would show the machine's limit, and could never turn into a pass.
