# On a full line, a sound broker of the standby is bypassed

State: fixed in part; it [happened again](full-line-bypasses-a-healthy-leader.md) just after a line had filled
Found by: a model that read `status --by broker` under a full line, once, on 2 x 3 brokers

Producers wrote 205 KB/s to 18 partitions, and `sandbox slow` gave the line 200 KB/s. Within 20 s the standby bypassed broker 201 as a slow leader, and `check` advised looking at its processor and disks.
Its pauses, appends and replication were those of the others. It stayed out of the ISRs for a minute, through a switchover. Nothing was lost.

## Cause

By reading: a line that is only just full gives each connection its share, so only the busiest broker falls behind. The rule took it for slow if some timely broker took in four fifths as much.

## Fix

Half of the timely brokers must take in a quarter more than the late one, over about 5 s. On a shared line none does.

## Test

`BypassRuleTest#neitherAFullLineNorAHotPartitionMakesALeaderSlow`. The full line was not staged again on real processes.

## Cost

A slow broker whose share is far above the others' is found only as a follower.
