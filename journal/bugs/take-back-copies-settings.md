# A take-back copied the settings of the writer that it had sealed

State: fixed
Found by: seed 26966 of `ProtocolSimulationTest` on 118dde69

## How it showed

The simulation said that a link which never degrades was taken back unasked.

## Cause

The take-back had begun rightly, a minute earlier, under `--degrade-after 1s`, and was waiting for the witness. The new writer was cut off and had never had a lease. It stored `never`, and told the operator that the standby had not heard.
When the line healed, the old writer was still `REJOINING` in that generation, and so copied the settings of a writer that it had already sealed. It then opened alone under `never`.

## Fix

A cluster that is taking back copies nothing, like one that is `PROMOTING`. Relaxing the simulation's check was rejected: the same path would have copied a change of topics into a failover under way.

## Test

`NamedCausesTest#aTakeBackCopiesNoSettingsFromTheWriterThatItHasSealed`, which broke the same invariant without the fix.
