# A switchover whose driver died in the drain ended with a misleading error

State: fixed
Found by: a model that killed each cluster's driver 0.7 s into a drain, once each, on 2 x 3 brokers behind a line of 700 KB/s

Both times the command exited 1, the old writer stayed the only one, every record was stored once, and a later switchover worked. Only the words are wrong.

| Killed | What the command said | What is wrong with it |
|---|---|---|
| The standby's driver | After 2.5 s: the switchover "ran out of time, or this cluster did not answer in it, so the writer reopened", and the writer's history "says what held it up" | The timeout was 30 s, and the drain comes before any fence. The order was only in the dead driver's memory |
| The writer's driver | After 11 s, only `127.0.0.1:12504 closed the connection` | It says neither whether anything changed, nor what to do |

With all of the writer's brokers killed, the command asked for a minute, and then said that the standby "gave no answer" and that it "goes on by itself". It did not name the failover that was needed. That then was lossless.

## Cause

By reading, and not traced: `FlipOrders` keeps the drain in `Pilot#approach`, and stores nothing until it ends. A new driver takes a writer that is not fenced for one that has reopened.
`Pilot#unfit` passes on the bare text of whatever failed after the drain, and that call is not tried again. The older slowing of a switchover takes the same path.

## Fix

Only the words changed. A driver that has had no order says that the order was lost with another broker. A call that the writer never answered is named as such. Both say that nothing changed, and to run the switchover again.
While the writer is silent, the command's reminders and its last line name the failover.
The order is not repeated by itself: the operator may have a reason to wait, now that a broker has died.

## Test

`OverloadTest.anOrderThatDiesWithItsDriverIsNotSaidToHaveTimedOut` and `anOrderThatTheWriterNeverAnswersSaysWhatToDo`. They strike in the slowing, which shares that code with the drain.

## To see it

Limit the line with `sandbox slow`, and flood three partitions for 10 s. Order a switchover, and kill the broker with the lowest ID once it prints "holding the writes".
With `--combined` that broker is also the only controller, so leave the flag out.
