# A topic setting that the standby does not know was confirmed

State: fixed for failovers; a switchover still drops it
Found by: a model that read release 0.5.0 for further breaches of its rules

## How it showed

A writer on Kafka 4.4 confirmed `errors.deadletterqueue.group.enable`. Its standby on 4.3 lacked it, and said `zero-loss`.

## Cause

The standby left such settings out, and only warned.

## Fix

It now neither confirms a change nor levels meanwhile, [as for a refused permission](refused-permission-was-confirmed.md).

**Left:** a switchover drops the setting, and `check` only warns of that. Refusing would take away the flip that an upgrade of Kafka may need.

## Test

`permissions/unknown_group_setting.py` failed before. `by-hand/unknown_setting_at_a_switchover.py` is the expected failure.

## Cost

One such setting degrades its link until it is deleted or the standby is upgraded. With `--degrade-after never`, changes of topics and permissions time out meanwhile. Kafka 4.4 has three.
