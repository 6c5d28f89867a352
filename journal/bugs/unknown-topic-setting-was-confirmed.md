# A topic setting that the standby does not know was confirmed

State: open; the fix was undone
Found by: a model that read release 0.5.0 for further breaches of its rules

## How it showed

A writer on Kafka 4.4 confirmed `errors.deadletterqueue.group.enable`. Its standby on 4.3 lacked it, and said `zero-loss`.

## Cause

The standby left such settings out, and only warned.

## Fix

None. The standby was made to neither confirm a change nor level meanwhile, [as for a refused permission](refused-permission-was-confirmed.md). The link then degraded as it should.
But a switchover matches topics by the call that levelling uses, so it paused writes for 30 s and timed out. That is worse than losing one of Kafka 4.4's three new settings, of which `check` warns, so it was undone.

A next attempt must tell the two callers of `ReconcileTopics` apart. By reading, a refused permission holds up a switchover in the same way.

## Test

`by-hand/unknown_setting_at_a_switchover.py` is the expected failure, and found that pause.

## Cost

None.
