# A broker in controlled shutdown was taken to have synced its logs

State: fixed, unless its sync takes over 10 s
Found by: a model that read 0.5.1 against Kafka's sources

## How it showed

A writer's broker lost power after its partition had gone offline, but before Kafka's last sync. The line was then cut. The link degraded while only the standby had 60 acknowledged records, and the failover that kept them needed `--accept-loss`.

## Cause

`ShortLogs` trusts `inControlledShutdown`. The controller sets that before it moves any leader, and the broker syncs near its end. `AbsentCopies` trusts the same mark on a standby, and this mends both.

## Fix

`OrderlyStop` makes the mark true. Before the controlled shutdown begins, the broker syncs each linked or internal log in which it is eligible to lead, or whose in-sync replicas are at their minimum. Only those keep naming it once it has left.
From then on Kafka syncs each append to them, as under `flush.messages=1`. It looks again at each change of the partitions.

| Other way, not built | Why not |
|---|---|
| Sync every linked log, and each append | Every rolling restart would stall the broker's followers for a sync in each partition |
| Store a note after Kafka's own sync | It needs a controller at the very end of a stop. When a whole cluster stops there is none, and each such stop would count as a loss of power |

**Left:** the stop goes on after 10 s, since a broker may be stopped because its disk hangs. And if another replica leaves in the same moment, the sync follows the mark instead of coming first.

## Test

A step of `cases/links/short_writer_keeps_waiting.py`. The syncs of later appends have no test, since Kafka notes them only at its next checkpoint.

The finder's script still fails, and a second model checked that this is the script's fault. It has two. It cuts half of the log off even if that was synced. And it forbids the link to degrade, which is right once nothing is lost.
With the cut made only in a log that is not synced, and the kernel asked for the file's dirty pages (`cachestat`), one run each:

| At the kill | Dirty pages | Recovery point | The writer afterwards | Failover |
|---|---|---|---|---|
| 0.5.1 | 1 | None | `writer-short` | Refused as lossy |
| 0.6.0 | 0, and 1 before the stop | 100 of 100 | `check` passes | Lossless, with every record |
