# A poll on the consumer protocol throws at a change of leader

State: open, as on stock Kafka
Found by: `DrillIT`, in a whole run of the suite at a load of 120

## How it showed

In `chaos-short`, seed 1, one consumer's `poll` threw `IllegalStateException: Cannot set a new position without a valid current position`, during a failover in which
a broker of the new writer was wiped. That broke `no-fatal-error`, and no other rule. The same drill had passed in the run before, and none of the
[independent check's](../independent-check-0.5.md) met it.

## Cause

Read in the client. With `group.protocol=consumer`, the application's thread skips its wait for the background thread if the metadata has not changed. If the metadata then names a
new leader before that thread has handled the poll, it marks the position as unvalidated while the application's thread is still collecting records.

| On Kafka 4.4.0 without the agent, two brokers, six consumers of each protocol | `consumer` | `classic` |
|---|---|---|
| 40 rounds of clean elections, consumers that keep up. My first guess was that a slow deserializer would do | 0 | 0 |
| 60 rounds, consumers that are behind, `max.poll.records=1`, `metadata.max.age.ms=100` | 55 | 0 |

So it needs frequent polls, or a background thread that is short of CPU. Whether a flip makes it likelier than another election was not measured.

## Fix

None for a broker. By reading, the records that this poll had collected from other partitions are dropped with their positions advanced, so an application must make a new consumer, and
not just poll again. The drill's does. It must not commit those positions either, which `close()` does under auto-commit.

The drill took it for Twinlog's fault. `PollRace` now excuses one in a drill, only with that message and those frames, on that protocol, and near a flip or a fault. The report counts it
in `polls_that_raced`. The rules on skips and re-reads still apply to that group.

## Test

`by-hand/poll_at_an_election.py` is an expected failure, on stock Kafka. `PollRaceTest` has the allowance's limits.
