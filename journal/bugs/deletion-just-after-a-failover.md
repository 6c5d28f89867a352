# A topic's deletion just after a failover is refused for good

State: fixed
Found by: `DeletedTopicsIT`, in one whole run of the suite out of three. No release had it

## Cause

Without a standby, the writer sets its own copy aside in place of deleting it. The broker held its lease, but the controller hears of that up to 250 ms later, and refused. Kafka's own
changes are forwarded again in that moment; this one became a final `POLICY_VIOLATION`.

## Fix

`DeletedCopies` asks the controller again for up to 5 s.

My first fix waited for `LeasePassing.hasPassed`. It passed the test as it is, and failed with the window widened. By reading, that flag is set by a broker's first call, which the
controller ignores for want of a recent reading of its clock. The flag's other user may have the same gap; that was not looked into.

## Test

`DeletedTopicsIT`, only when it meets the moment. With `LeasePassing`'s pause set to 1.5 s it failed without the fix and passed with it, once each.

The flag has no such gap since d949e0dd, which is in 0.5.0: broker and controller judge a passed lease by the same method (0.5.0 K143, by reading).
