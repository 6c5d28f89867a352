# A standby's broker woke from a freeze, and had a sound writer close its logs

State: fixed
Found by: a model running [a drill on separate machines](../synchronous-on-separate-machines.md)

## How it showed

One of 48 standby brokers was frozen for 20 s. Two seconds after it woke, its twin on the writer closed 174 logs as short, and `check` advised a failover or `accept-restore`.
The topics' logs opened again after about 50 s. Two coordinator logs were still closed when the run was ended, three minutes later. No release had this fault.

## Cause

An alignment asks for the source's end first, and reads its own log afterwards. The woken broker still took itself for the leader, and asked. It then became a follower, and caught up past the end that it had been told.
Only a comparison that vouches for the writer was checked for a deposed leader, and not one that accuses it.

## Fix

A plan counts only if the broker still leads in the same epoch after it has read its log (`Aligner`).

## Test

`DeposedLeaderIT`, which fails without the fix, on an asynchronous link. The same freeze at 2 x 48 then closed nothing, once.

## Left

A closed log is compared again only when its copy next aligns. That is probably why the two coordinator logs stayed closed, since their shadows were fetching undisturbed. It was not traced.
