# A replay could write only the home link of a shared listener

State: fixed
Found by: the drill, with [two links on one listener](../one-listener-for-several-links.md)

## How it showed

`quarantine replay` stopped at its first record, for any link that named its transactional IDs.

## Cause

Every replay uses one transactional ID, which the listener's rules gave to the home link, also on direct listeners.

## Fix

On a direct listener that ID is no link's, and each of its transactions belongs to the link that it writes. An ID for each link would have needed new ACLs.

## Test

`cases/groups/lossy_failover_beside_a_shared_link.py`.

## Cost

`--writer` must be a direct listener, and the refusal says so.
