# A shadow's tail went to quarantine, and `lost` and the replay then failed

IDs: history-4
State: fixed
Found by: a model checking its record of clients' requests against release 0.5.0

## How it showed

`lost` and `quarantine replay --all` said that the caller may not read the quarantined records, also with no authorizer. It came in 1 of 45 random rejoins.

## Cause

A restarted broker of the writer keeps what Kafka truncates from its logs. It did so for shadows too, whose topics nobody may read.

## Fix

Only linked topics have tails. The quarantine's list and `lost` skip such ranges that release 0.5.0 has stored.

## Cost

None.

## Test

`replay/shadow_cut_at_a_start.py`. It lengthens a stopped replica's shadow by one batch, which forces the truncation.
