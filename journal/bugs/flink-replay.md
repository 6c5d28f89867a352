# The manual's Flink replay stored records twice

IDs: apps-3, K82
State: open
Found by: a model testing applications and frameworks

## How it showed

After a region's second failover 54 to 178 records were stored twice. With the `POOLING` naming, 94 were after the first.

## Cause

The steps spanned all generations, and so took an earlier failover's transaction that Flink had written again. Pooled IDs hold no checkpoint.

## Fix

The steps now name the generation; the tester's control with that flag had nothing missing or twice. `POOLING` stays open: only Flink's checkpoint says
which open transaction it will write again, and a broker sees the same requests for both kinds. That the sink needs a replay at all is the cost of aborting what is open at a cut.

## Test

None: the build has no Flink.

## Cost

None.
