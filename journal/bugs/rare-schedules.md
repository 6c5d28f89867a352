# Rare schedules of the log simulation

IDs: K69
State: open
Found by: a model testing logs in the log simulation

## How it showed

[Six seeds](../log-simulation.md#still-open) of the refused 0.4.0 failed. With that simulation over this release's first fixes, four failed again. The runs of 359513 and 449868 broke in the harness.
The mix of steps has changed since, so none was run with the changes below.

## Cause and fix

| Seed | Now |
|---|---|
| 302875 | A cleaning's reach counts commit markers too. `LostAbortTest` stages it |
| 337620 | The cut's epoch bounds what an old writer shares. `SourceLogTest` has the case |
| 313655 | An empty leader that goes back leaves a note. Two scenes did not fail without that, so it has no test |
| 359513 | The simulation now has marks, which should keep such a replica closed. Not shown |
| 449868 | The standby cannot be promoted from a second or two after an acceptance. Before that it still can |
| 314053 | Not mended. It is thought to be Kafka's, and was not run on stock Kafka |

The new mix found one more, seed 1938. A standby's leader dies with a tail that its followers lack, and the writer loses those records. No note is left, and that replica's
unclean election at a failover brings them back. A note for each absent replica at each of the writer's elections would mend it, but has no bound while a broker stays down.

## Test

`LogSimulationTest` expects seed 1938 to fail.

## Cost

None.
