# A grant that was revoked while its topic was out of the link came back

IDs: op-2
State: fixed
Found by: a model testing permissions, from leads in the code

## How it showed

A grant from before the link had crossed. Its topic was excluded, the grant deleted on the writer, and the topic put back. After a switchover the user read it again.

## Cause

A change outside the links was stamped only if the permission had a stamp already. So the standby's copy passed for its own.

## Fix

Each change of a link's names is stored as a departure, and a cluster stamps the revocations of what it then wrote.
A model testing the operator's tools found the same where the user had been given `All` on the cluster in between. So a writer also stamps those of a principal that stays.

A link that is deleted and made again is a new one, and names such a copy as `access-differs`. Stamping there too was dropped by reasoning: an operator who tidies the former standby would then revoke the writer's users at the next link.

## Test

`cases/permissions/edges_of_the_link.py`, which fails on 0.3.0.

## Cost

One stored copy of a link's settings for each change of its names.
