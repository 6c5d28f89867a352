# An automatic failover seemed to lose more than `--max-loss`

IDs: none
State: no bug in Twinlog
Found by: a model checking a record of clients' requests under random faults

## How it showed

With a bound of 9 s, the times at which clients noted the lost records' acknowledgements spanned 9.9 s. The report's window was 8 s.

## Cause

A client notes an acknowledgement when it next polls, and a librdkafka pipeline polled only once it had input again. That run's record is gone, and its writer was paused. Its checker did find the span within the bound up to the end of the lease.

Of six more automatic failovers, two had such a span, 12.2 s with a bound of 8 s and 11.2 s with one of 9 s. In both, four acknowledgements were noted after the window, 7 and 11 s after the writer was killed.
No lost record was sent after the kill, and the others spanned less than the window. The one with a paused writer had no late acknowledgement.

## Fix

None needed.

## Test

None.

## Cost

None.
