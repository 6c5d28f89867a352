# A flip dropped a topic setting that the standby does not know

State: fixed for the way back; see what is left
Found by: a model that read release 0.5.0 for further breaches of its rules

## How it showed

A writer on Kafka 4.4 confirmed `errors.deadletterqueue.group.enable`. Its standby on 4.3 lacked it. After a switchover and back, neither cluster had it.

## Cause

The standby left such settings out, and only warned. The old writer then made its copy like the new writer's topic.

## Fix

A copy keeps a setting that its writer's Kafka does not know (`TopicSettings.unknownTo`). The writer's defaults already name all that it knows, so no call has changed.

**Left:** Kafka 4.3 cannot apply the setting while it writes, and `check` warns of that beforehand. The setting is lost if that cluster is upgraded before the way back, and by reading also if the other is rebuilt from it.

## Failed attempt

The standby was made to neither confirm a change nor level meanwhile, [as for a refused permission](refused-permission-was-confirmed.md). The link then degraded as it should.
But a switchover matches topics by the call that levelling uses, so it paused writes for 30 s and timed out. That was undone. By reading, a refused permission holds up a switchover in the same way.

## Test

`TopicPlanTest`, and `by-hand/unknown_setting_at_a_switchover.py` on both releases. That is then expected to fail for the upgrade.

## Cost

Such a setting cannot be deleted until a cluster that knows it writes again.
