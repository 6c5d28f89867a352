# A change of a group's setting failed for good at a switchover

IDs: none
State: fixed
Found by: a model testing permissions, as a lead, and one that staged it

## How it showed

A Java admin client on a following listener got `POLICY_VIOLATION` for a group's setting that met a switchover. A topic's setting was repeated, and reached the new writer.

## Cause

Brokers know the fence's refusal by how it ends, and that of a group's setting ends with advice.

## Fix

They look for those words anywhere in it. A grant, a password and a quota are still refused with `POLICY_VIOLATION`, as the manual says.

## Test

`TopicChangesTest.soIsThatOfAGroupsSettingWhichEndsWithAdvice`.

## Cost

None.
