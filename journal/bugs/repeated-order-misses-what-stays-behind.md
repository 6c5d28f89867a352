# A switchover that had waited for a first copy did not name what it left behind

IDs: gates-1, gates-2, caused by the fix for 0.5.0 K5
State: fixed
Found by: a model testing that fix

## How it showed

A first copy looked like ending soon, but took over 45 s. The switchover dropped the topic from the link, and exited with 0 and no `left_behind`.
With the topic in use, the command was refused after 36 s. The copy then ended, and the clusters switched over 11 s later with no command running.

## Cause

The command sends its order again after 20 s without an answer, and each began [a wait](../topics-enter-and-leave.md) of its own. The first took the topic out and answered nobody; the last found nothing left to take out.
Or a later wait refused the command, while the first went on to switch over.

## Fix

The driver keeps the answer to an order that came during a first copy (`FlipOrders.Ordered`). Any switchover joins it while it is under way, and a repeat of that order gets it afterwards too.

## Test

`JoiningTest` has the missing list. The late flip has only the finder's script, which passed both stories once after the fix.

## Left

By reading, a driver that dies between taking the topics out and answering still loses the list, as in 0.5.0.

## Cost

None.
