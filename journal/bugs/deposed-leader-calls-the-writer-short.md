# A standby's broker woke from a freeze, and had a sound writer close its logs

IDs: 0.5.0 K73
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

## The coordinators' logs

A closed topic refuses the mirror's fetch, and so is compared again. A coordinator's log serves other links too, so in release 0.5.0 its shadow went on fetching, and nothing opened it.
Each leader of shadows now asks the writer every 2 s which are closed, and compares those again. Refusing the fetch would have stopped other links' shadows. `ComparisonsIT` sends the false report itself.

## Cost

By reading, not measured: one call every 2 s from each leader of shadows. Nothing on the path of a write.
