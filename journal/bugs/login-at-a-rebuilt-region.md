# A secured region that is installed again kills clients with refused logins

State: fixed
Found by: a secured `chaos-small` drill, seed 6004

## Cause

A closed cluster hung up on requests, but Kafka refuses a login before any request. The region has no users until it has copied them, and Java clients take a refused login as fatal.
A new client that knew both regions died, although the writer was healthy.

## Fix

`Logins` already closed the connection instead, on a following listener that is out of touch. It now does so while the cluster is closed, and until a replaced standby first follows. The inter-broker
listener and Twinlog's own connections still get the refusal, or a wrong password would be hard to find at installation.

## Test

`cases/permissions/login_at_a_rebuilt_region.py`, for the closed cluster. Only the secured drill covers the time after `replace-standby`.
