# A member's start was deleted too early, or never noted

IDs: cli-1, hist-4
State: fixed
Found by: models testing clients, and histories under random load

## How it showed

With `latest`, members were sent to the cut at a failover, and skipped surviving records: 90 of 100 if their first commit still waited behind another topic, and 50 of 50 if they had taken their position in a switchover's pause.

## Cause

The writer deletes [a start](members-without-offsets.md) once the group has an offset. The standby obeyed that at once, while the offset did not count yet.
And a fenced writer answered "no offset", and dropped the note that it could no longer write.

## Fix

The standby keeps a start until the commit that replaced it counts. A writer that cannot note a start makes the member ask again.

## Test

`cases/groups/starts_that_must_cross.py`.

## Cost

A member without an offset gets its position only after a switchover's pause.
