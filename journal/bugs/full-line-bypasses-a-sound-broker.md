# On a full line, a sound broker of the standby is bypassed

State: open
Found by: a model that read `status --by broker` under a full line, once, on 2 x 3 brokers

Producers wrote 205 KB/s to 18 partitions, and `sandbox slow` gave the line 200 KB/s. Within 20 s the standby bypassed broker 201 as a slow leader, and `check` advised looking at its processor and disks.
Its pauses, appends and replication were those of the others. It stayed out of the ISRs for a minute, through a switchover. Nothing was lost.

## Cause

Not traced. A full line does not delay all feeds alike, so one broker's copies can trail while most do not.
