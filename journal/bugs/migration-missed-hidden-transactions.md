# A cut-over took hidden transactional IDs for none

IDs: none
State: fixed
Found by: a model reading the migration's code

## How it showed

The login was denied a prefix of transactional IDs. The cut-over fenced the source and succeeded, though it could neither see nor abort their transactions.

## Cause

Kafka silently lists only the IDs that the login may describe.

## Fix

Before the fence, the login asks for one name under each of the source's ACLs on them, and for one without. A refusal ends the cut-over, unless the operator vouches with `--producers-stopped`.

## Test

`cases/migration/hidden_from_the_login.py`. Its check was seen failing by itself.
