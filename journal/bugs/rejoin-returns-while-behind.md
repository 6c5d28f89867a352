# `rejoin` returns while the standby is still behind

State: open; no fix was tried
Found by: a model testing under overload, as a lead, and staged by one fixing protection

## How it showed

Producers offered 1.1 times what the line carries. `rejoin` succeeded after 70 s, and `status` then gave a `loss_ms` of 48,640 for one hot partition. The runbook says that it returns once it has caught up. One run; the tester saw 51 s.

## Cause

By reading, `Rejoin` ends at its first usable recovery point, however old that has become meanwhile.

## To try

Let the command wait, after the rejoin, until the link is level or its lag is small. That needs a way on where the line never suffices.

## Test

`by-hand/rejoin_on_a_full_line.py` ends as the expected failure.
