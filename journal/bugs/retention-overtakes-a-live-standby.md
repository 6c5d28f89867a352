# Retention deleted records that a live standby was about to copy

IDs: 0.5.0 K4
State: fixed for a standby whose copy moves; one that is away is still overtaken
Found by: a model running [a drill at 2 GB/s](../flips-at-full-size.md)

## How it showed

A degraded link's standby never got nearer than the topics' retention, and its copies had 307 gaps.

## Cause

Retention stops at the high watermark, which on a degraded link passes the standby.

## Fix

While a log's writes are [paced by its copy](../pushing-back.md), and for 30 s afterwards, nothing expires beyond its last receipt. Its backlog then only shrinks.

Waiting for a standby that is away would fill the writer's disks. `--degrade-after never` is the setting that never outruns it.

## Cost

By reading, not measured: the writer's disks hold the backlog for longer than the retention says. An asynchronous, paused or throttled link is as before.

## Test

`logs/standby_keeps_what_nobody_gave_up.py`. It has not run at full size.
