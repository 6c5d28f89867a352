# The manual's Flink replay stored records twice

IDs: apps-3, K82, cli3-5
State: fixed
Found by: a model testing applications and frameworks

## How it showed

After a region's second failover 54 to 178 records were stored twice. With the `POOLING` naming, 94 were after the first.

## Cause

The steps spanned all generations, and so took an earlier failover's transaction that Flink had written again. Pooled IDs hold no checkpoint.

## Fix

The steps now name the generation; the tester's control with that flag had nothing missing or twice. For `POOLING` the manual has steps of its own: Flink logs the producer ID and epoch
of each commit that it gives up, which tells the open transaction of its checkpoint from the one that it writes again. That the sink needs a replay at all is the cost of aborting what is open at a cut.

The first step named the first restore after the failover. That was the wrong checkpoint if Flink had restored during the outage, and 14 and 148 records were stored twice. It now names the last restore before the first checkpoint on the new writer.

## Test

`cases/replay/flink_steps.py` takes the command from the manual, and runs it after each of a region's two failovers. Plain producers stand in for the sink, since the build has no Flink.
The steps for `POOLING` need Flink's log, and ran once by hand, with Flink 2.2.1 and one subtask: 420 records were missing before them, and none was missing or stored twice after them.

## Cost

None.
