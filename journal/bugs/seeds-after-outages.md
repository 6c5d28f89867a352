# Three schedules after a restore or a long outage

IDs: logs3-5, logs3-6, logs3-7
State: fixed
Found by: a model running the log simulation on fresh seeds

## How it showed

In 3 of 25,000 seeds, and only in the simulation.

| Seed | What broke |
|---|---|
| 4020326 (logs3-5) | A replica of the standby differed from all others for good |
| 4039743 (logs3-6) | A failover emptied every replica of a new copy, to put back an earlier one that then stayed closed |
| 4043119 (logs3-7) | A failover opened a compacted log that lacked a key's last value |

## Cause

logs3-5: the replica died as leader, with records that no other had. The writer was restored and used their epoch again. The next leader had nothing to drop, so it left no note.

logs3-6: the earlier copy was put back before anything asked whether it held the recovery point's mark.

logs3-7: a copy from nothing takes the gaps that its source had at the alignment. Its connection outlived the writer's wait, so it also took a later gap. On real brokers such a silence should end the connection.

## Fix

While either cluster may come from a backup, a copy goes on only once its in-sync followers have fetched, and the others have a note to start from nothing (`Aligner.distrustAbsent`).
An earlier copy is put back only if it will open (`Cutter.wouldOpen`). A gap that comes after a long silence causes an alignment (`Tap`); [a later bug](gap-behind-a-late-answer.md) changed how that is timed.

## Test

`LogSimulationTest` runs each seed, which fails without its fix.

## Cost

A replica that is out of sync when a restore is found copies all of its logs again.
