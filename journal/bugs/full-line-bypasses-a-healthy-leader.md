# A full line got a healthy broker bypassed

State: its likely causes are mended; it was never reproduced
Found by: a model that narrowed the line to 40 kB/s under a random load with skewed keys, once, on 2 x 3 brokers with 1,195 partitions

No broker had a fault, though the machine's load was over 100. Five seconds after the line was narrowed, the controller logged `broker=102 as=LEADER calm_ms=60000`, and `status` told the operator to look at that broker.
It stayed out of every ISR for 61 s, of which 36 came after the line was whole again. It held the only place, so a broker that then began to stutter could not have been bypassed.

Nothing was lost. The link degraded 5 s after the bypass, since a change of topics or permissions had waited too long. No run without bypassing shows whether it would have anyway.

## Cause

By reading, and not traced. `BypassRule#leadsSlowly` excuses a late broker that takes in about as much as the timely ones. With three brokers it is enough that one of two takes in a quarter more.
That rate is smoothed over about 5 s, so just after the line fills it still tells of the time before. And connections do not share a full line evenly.

## To see it

Write to a few hot partitions and many idle ones, and run `sandbox slow east --to west --rate 40000`. Watch the standby's `status` for `broker-bypassed`. It may need several tries.

## Fix

- Only whole answers were counted, and one of 1 MB takes that line 25 s. So the late broker seemed to take in nothing. Bytes now count as they arrive.
- The rate is that of the last 3 s (`Intake`), in all of which the broker was late already.
- Most of the timely brokers must take in more, so with three brokers both.

## Test

`BypassRuleTest#ofThreeBrokersBothOthersMustTakeInMore` and `#theRateFromBeforeALineFilledIsForgottenByTheTimeThatALeaderIsFoundSlow`. Nothing tests the counting of parts.
`bench/probes/UnevenMachines.java` with `-Dscene=narrow -Dbrokers=3 -Drate=1 -Dskew=3` bypassed nobody in 35 s, before the change or after it. So it does not show the fault.
