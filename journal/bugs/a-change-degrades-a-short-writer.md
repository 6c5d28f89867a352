# A new topic degraded a link whose writer had lost records

State: fixed
Found by: a model's independent check, with a loss of power behind a cut line

## How it showed

The link was level when the writer's region lost power. It came back with its logs in doubt, and an application's `CreateTopics` waited 10 s and degraded the link.
The failover that `check` then advised was lossy. It cut at the old recovery point, and put at least 7 acknowledged records and 2 commits in quarantine.

## Cause

A closed log never degrades the link, but a change of the metadata did not ask whether any log was closed.

## Fix

While a broker leads a log in doubt, is unconfirmed, or hears from the standby that its cluster is a backup, a change's wait does not count (`Confirmations`).
The first mend asked only the first of those. The check then found a restored broker that led nothing, and degraded the link. A broker whose own logs are whole can still degrade it, as it must for its writes.

## Test

`cases/logs/change_on_a_doubted_writer.py`. The restored writer has only `ConfirmationsTest`.
