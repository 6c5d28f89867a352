# New topics are answered with `TOPIC_ALREADY_EXISTS` just after a flip

IDs: stress-4
State: fixed
Found by: a model that tested under load

## How it showed

One request created 150 topics as the new writer opened, and up to 106 were said to exist already.

## Cause

The controller got its lease in mid-request. The first topics got `NOT_CONTROLLER`, and the rest were made. The broker then forwarded the whole request again.

## Fix

If any topic of a creation, growth or deletion gets that error, nothing of the operation is stored (`TopicGuard.review`).
The test then found that the answer waited for the standby on account of the topic that had been refused. Now only the parts that took effect wait.

## Cost

An unlinked topic in such a request waits with the linked ones, for up to 5 s.

## Test

`cases/links/topics_made_without_a_lease.py` needs no race: it asks for a linked and an unlinked topic while there is no lease.
