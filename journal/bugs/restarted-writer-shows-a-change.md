# A restarted broker showed a change that had not crossed

IDs: 0.5.0 K7
State: fixed
Found by: the model that made [changes wait for the standby](../changes-wait-for-the-standby.md)

## How it showed

Behind a cut line a topic, a partition, a setting and a grant were made, and their answers waited. After a restart the broker showed them all, and a lossless failover would have taken them back. A controller showed them to whoever asked it directly.

## Cause

A broker hides what differs from the last metadata that it knows to have crossed. One that starts had no earlier metadata, and trusted its first.

## Fix

The driver stores an `Outline` of what has crossed: each topic's ID and width, and digests of the settings and permissions. A broker that starts hides what differs from it, and has that confirmed. A controller holds a read of what differs.

| Option, by reasoning | Verdict |
|---|---|
| Hide everything until the first confirmation | A broker that starts behind a cut line could name no topic, and an idle restart would degrade the link |
| A file on each broker's disk | It is stale after any absence, and a new disk has none |
| Store only the offset that has crossed | A snapshot may have passed it |

## Cost

One more write to the metadata log for each change, of a sixteenth of the outline. The outline follows a confirmation by up to 250 ms. If the driver dies and the line is cut in that time, a broker that starts hides a change that had crossed, until the standby answers or the link degrades.
Until then a topic whose settings differ takes no writes there, since a digest does not say whether it was compacted.

## Test

`links/restarted_writer_shows_a_change.py`. Without the fix, all four of its reads show the change.

## Left

A login with a new password, or a refusal under a new ACL, still shows a change. A revocation must act at once, and a refusal cannot be hidden.
