# A short writer degraded its link at a broker that had no doubt

State: fixed
IDs: suspects-1, 0.5.0 K155
Found by: a model staging a code review's suspicions

## How it showed

The writer's region lost power, and came back behind a cut line. With no client at all its link degraded, and the failover that `check` advised took back 1 to 3 acknowledged commits that the standby held, in 3 runs of 3.

## Cause

A broker takes its own start for a change of topics, and waits for the standby to confirm it. Only a broker that led a doubted log was excused from degrading after 10 s. A write to a sound partition did the same after 1 s.

## Fix

No broker degrades the link [while any log is in doubt or has no leader](../only-a-named-cause-degrades.md#lateness-while-a-log-is-in-doubt). That entry has the price.

## Test

`cases/links/short_writer_keeps_waiting.py`, `NamedCausesTest`, and the simulation's `DOUBT_STAYS_LOCAL`.

## Cost

By reading, not measured: each degrading first asks every broker of the writer. With a dead one among them, a lost standby stops writes for up to 9 s, where b2c90192 took 1.
Measured: after [a crash that takes a partition offline](offline-partition-stops-the-link.md) while the standby is away, writes wait for an operator; b2c90192 wrote again within 4 s.
