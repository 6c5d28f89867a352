# A lossless failover undid permissions that the standby had refused

IDs: 0.5.0 suspects-4, 0.5.0 auto-6
State: fixed
Found by: a model staging suspects from a reading of the code, and one testing mixed releases of Kafka

## How it showed

A standby at the metadata version of Kafka 4.3 refused a denial for a subnet, and withheld the next grant. Both were acknowledged, and a lossless failover had neither. On Kafka 4.3, one unknown setting of a group also kept its others out.

## Cause

A merge counted as done although Kafka had refused some of it, or the controller had skipped an update that a client overtook. A group's settings were taken or refused together.

## Fix

Each merge keeps, by link, what it could not apply. While there is any, the standby neither confirms a change nor levels. A merge with a skipped update fails, and is repeated. Of a group's settings, those that Kafka accepts are applied.

## Test

`cases/permissions/refused_denial.py`, and `unknown_group_setting.py` for a group's settings.

## Cost

One refused permission degrades its link until it is deleted or the standby is upgraded. Passwords that a line without TLS withholds do not count.
