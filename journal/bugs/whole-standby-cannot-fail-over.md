# A standby could not fail over during a change of the link

IDs: flips-8, regions-9
State: fixed
Found by: a model testing flips and the one writer

## How it showed

The writer died during `link alter --topics`, or any time after one on a paused link. Even a vouched failover said that the standby held no whole
copy.

## Cause

The phase `REJOINING` stood for both a first copy and a change of patterns.

## Fix

The state stores `whole`, and such a standby fails over on its stored point. A topic that the change added may have an old copy that was never
compared with the writer's, so `Uncompared` names those topics and the cut keeps them closed.

## Test

`cases/flips/writer_dies_in_link_alter.py` and `LastResortTest`.

## Cost

It still needs the operator's word while the standby is disarmed. An added topic stays closed even if its copy is sound, until it is opened like a
short one.
