# The full rate of 2 GB/s was never held

IDs: K36
State: superseded. The rate [has been held for 251 s](../rate-on-separate-machines.md), and that entry links what is still open
Found by: a model testing release 0.2 on separate machines

## How it showed

At 2 x 48 brokers, 1,564 MB/s arrived, the standby fell 61 s behind, and a switchover was refused.

## Cause

The test's network was full. Whether Twinlog has a limit of its own below 2 GB/s is not known.

## Test

None can be built on one machine. With three replicas a side, that rate is 12 GB/s to disk through 96 brokers. A failure there would show the machine's limit, and could never turn into a pass.
