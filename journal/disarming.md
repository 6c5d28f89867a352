# `link disarm` and `link arm`

## The problem

With the standby down, one restart of the witness stopped healthy production for 46 s, since a new boot grants only once the standby has introduced itself. `continue-alone` is refused beforehand, and the writer arms again by itself.

## The design

`LinkState.disarmed` only keeps `Upkeep` at SOLO. The right to grant its own leases is given by the command, and never by a job.

| Rule | Without it |
|---|---|
| The term rises, and the standby must answer afresh that it is unarmed in that term | Two writers: `DISARMS_WITHOUT_CONSENT` fails in the simulation |
| No job gives the right | A backup from the maintenance would run that job again, beside a standby that has been armed since. Reasoned |
| The witness must have heard | A standby that returns as an armed backup could fail over behind a cut line. `MaintenanceTest` has the story |
| `arm` raises the term, and goes through ARMING | Two writers: `ARMS_AT_ONCE` fails |

The third rule has a price: with the witness down, `link disarm` needs `--vouch-peer-dead` although the standby agrees. Maintenance is when standbys are restored, so safety won.

## What was run

One seed in eleven of `ProtocolSimulationTest` disarms and arms at random. Once, 9,000 seeds all did, and broke no promise. That run failed only the test's floor on the number of switchovers, which a disarmed link refuses.
`platform/maintenance.py` runs both ways of disarming on a secured pair. A second model did a maintenance from the manual under load, with no write gap over 1.5 s. It found four misleading messages.

## Left

- For `writer-short` on a disarmed link, `check` still advises a failover. That is refused with the advice to arm first, and the manual has the order.
- A disarmed writer that came from a failover cannot tell that its old writer has rejoined, so `quarantine` warns that there may be more.
- The standby knows of the disarming only by news. After a restart without its writer it says `unarmed`.
