# A lossless failover undoes a change of defaults, or one that was sent straight to a controller

IDs: 0.5.0 K6
State: fixed
Found by: the model that made [changes wait for the standby](../changes-wait-for-the-standby.md), and a model's review

## How it showed

Behind a cut line, a link that never degrades answered both at once. Records also expired under a lowered `retention.ms` that had not crossed, and a log's start crosses by itself.

## Cause

Only brokers held answers, and only for the settings of topics and groups. Retention and compaction went by the writer's settings.

## Fix

The cluster's defaults count as settings of every linked topic. The driver tells the controller how far the metadata has crossed, and the controller holds a direct answer until then (`DirectChanges`).
Refusing such requests would have been simpler, but they are the way in when no broker can start. A topic whose settings have not crossed neither expires nor is compacted.
While its `cleanup.policy` has not crossed it takes no records, since those without a key would be compacted away after a failover.

## Cost

While no broker runs, a direct change takes effect, but its answer times out. Reads that are sent straight to a controller still do not wait.

## Test

`cases/links/defaults_and_direct_changes_wait.py`.
