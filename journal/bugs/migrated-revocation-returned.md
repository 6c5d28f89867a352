# A grant that a migration revoked stayed on the standby

IDs: 0.5.0 platform-7
State: fixed
Found by: a model testing migrations, rehearsals and links in a file

## How it showed

A migration into a link's writer copied a grant and later removed it. The standby kept it, and a switchover gave it back on both clusters.

## Cause

The migration changed ACLs without stamps, so the removal looked like an ACL that only the standby had ever had.

## Fix

`MigratedAcls` stamps each change as this cluster's own, in the same batch. It also adds denials first and removes them last, and adds no grant after a refused denial. `check` names what 0.5.0 left, under `access-differs`.

## Test

`cases/migration/beside_a_link.py`.

## Cost

The linked ACLs of a migration into a standby now cross to the writer.
