# `rejoin` returned while the standby was still behind

State: fixed
Found by: a model testing under overload, as a lead, and staged by one fixing protection

## How it showed

Producers offered 1.1 times what the line carries. `rejoin` succeeded after 70 s, and `status` then gave a `loss_ms` of 48,640 for one hot partition. The runbook says that it returns once it has caught up; its `--help` said once it is promotable. The tester saw 51 s.

## Cause

`Rejoin` ends at its first usable recovery point, however old that has become meanwhile.

## Fix

The command then waits until the standby is level, or no partition is known to be over 5 s behind (`CatchingUp`). If the backlog has not shrunk for a minute, it fails with `not-ready`, and says that the cluster has rejoined.

At first it skipped the wait if its first look at the status failed, which a reader found. It now looks again for a minute, and then fails in the same way.

| Other form | Why not |
|---|---|
| The rejoin itself waits | The standby would become promotable later, and on a line that never suffices not at all |
| Wait for `zero-loss` | An asynchronous link never has it, nor one whose witness is away |
| Only print the lag | A script would still take the exit status for "caught up" |

## Test

`by-hand/rejoin_on_a_full_line.py`, which showed the bug, and `CatchingUpTest`. In one run the standby was promotable after 65 s and 56.7 s behind, and the command returned 14 s later. Only the unit test has a backlog that never shrinks, or a status that fails.

## Cost

One more call for each rejoin, and the wait. An asynchronous link that is offered more than its line carries now fails the command after a minute.
