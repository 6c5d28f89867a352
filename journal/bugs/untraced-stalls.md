# Stalls that were never traced

IDs: K54
State: open
Found by: a model testing release 0.3.0 by reading its code and journal

## How it showed

Once each, on earlier releases and overloaded machines: a commit that waited 30 s, a switchover's check of 8.8 s, 12.6 s to retire transactions, a
switchover of 63.5 s, and a producer that was refused sequence 0 on an unlinked topic.

## Cause

Unknown. No new attempt was made to stage them.

## Test

None can be built without a trigger.
