# A switchover dropped permissions that the standby had refused

State: fixed on a synchronous link
Found by: a model fixing topics, as a lead, and staged by one fixing protection

## How it showed

A standby at the metadata version of Kafka 4.3 [refused a denial for a subnet](refused-permission-was-confirmed.md), and withheld the next grant. `check` failed, but a switchover succeeded in both of two runs, and the new writer had neither ACL.

The lead had been that such a switchover stalls for 30 s. That was not seen, also with topics being made meanwhile. By reading, it took a change between the standby's last round and the fence, or any warning about topics.

## Cause

The standby counted a round with refused permissions as a whole copy, so the switchover did not match them again. When it did, it met the rule for levelling, which waits.

## Fix

Such a round is no whole copy. A following standby of a synchronous link refuses to match while it lacks a permission. The switchover asks that before the fence, so no write pauses. A permission that comes later makes the writer reopen at once, by reading.

An asynchronous link switches over as before, which is the way on for an operator who can do without the permission.

## Test

`cases/permissions/refused_denial.py`.

## Cost

While the standby's Kafka refuses an ACL, a quota or a group's setting, a synchronous link does not switch over. By reading, a needless `rejoin --dry-run` on that standby gets the same refusal.
