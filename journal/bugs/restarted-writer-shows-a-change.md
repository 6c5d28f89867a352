# A restarted broker shows a change that has not crossed

IDs: 0.5.0 K7
State: open
Found by: the model that made [changes wait for the standby](../changes-wait-for-the-standby.md)

## How it shows

A topic is created behind a cut line, and its answer waits. After a restart the broker lists it, and a lossless failover would take it back. A read that is sent straight to a controller shows such a change too.

## Cause

A broker hides what differs from the last metadata that it knows to have crossed. One that starts has no earlier metadata, and trusts its first.

## Fix

None was tried. Hiding everything until the first confirmation would leave a broker that starts behind a cut line with no topic to name. The driver could store digests of what has crossed, so that a starting broker hides only what differs.

## Test

`cases/links/restarted_writer_shows_a_change.py`, an expected failure.
