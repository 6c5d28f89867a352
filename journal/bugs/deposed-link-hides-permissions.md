# A link that awaited its rejoin kept another link's writer from describing ACLs

IDs: ledger-1
State: fixed
Found by: a model checking clients' records under faults

## How it showed

A grant of one link was on its way when another link alone failed over. Until that one rejoined, the first link's healthy writer failed every description of ACLs. librdkafka showed that as an empty list.

## Cause

A read of permissions waits for every link that has not confirmed the last change, and a deposed link never confirms. librdkafka's parser drops the error of `DescribeAcls`.

## Fix

A deposed link hides only a change that concerns it and that no link in office covers (`ReadGate`). Such a change still fails every read of its kind until the rejoin, but librdkafka is now hung up on, which it reports.

## Test

`cases/links/deposed_link_hides_permissions.py`.

## Cost

On such a writer each read of permissions compares them all.
