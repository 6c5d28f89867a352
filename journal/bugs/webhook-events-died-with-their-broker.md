# The webhook's waiting events died with their broker

IDs: 0.5.0 K160
State: fixed; truncations and gaps are still not sent
Found by: a model reading the journal

## How it showed

A broker was killed while its receiver refused calls. The event was never sent.

## Cause

The queue was in memory, and an event left the link's outbox once the history had it.

## Fix

Each message is stored with its link until it has arrived or is given up, and any driver sends those (`UnsentEvents`). Keeping it in the outbox would have made flips' commands wait for the receiver.

## Test

`cases/platform/settings_are_obeyed.py`. Its last step, run alone on 0.5.0 with a receiver that answered 503, failed: the event was never sent.

## Cost

With a webhook, two small writes to the metadata log for each event.

## Left

The event of a link's deletion has no link to be stored with.
