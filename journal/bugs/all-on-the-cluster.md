# One cluster's administrator got the other's password

IDs: field-4, 0.5.0 K162, guards-1, guards-2, guards-3
State: fixed, unless the standby is away or the change is sent straight to a controller. `check` then fails until it is made on the standby too
Found by: a model testing permissions and following listeners

## How it showed

Each cluster had its own `admin` with `All` on the cluster. After `link create`, the writer's password logged in on the standby.

## Cause

Only `ClusterAction` by name kept a principal from crossing.

## Fix

`All` counts too. Since an application with `All` then has no user on the standby, the writer lists its user and grants without keys, and `check` blocks on `access-stays` while the standby lacks one.

## Test

`cases/permissions/what_does_not_cross.py`, which fails on 0.3.0.

## Its revocations

Nothing of such a principal crossed any more, so a flip gave an application its revoked access back. The standby now takes the writer's denials and revoked grants for it, and no grant (`MergePlan.restricted`).

| Option | Why not |
|---|---|
| Mirror all of its ACLs | An upgrade would widen access, and the standby would refuse its own administrator's grants |
| Let the standby's revocations cross too | Nothing refuses a tool that prunes them there |
| Delete its user too | Brokers may log in by it. `check` fails instead, until the operator has deleted it |

Super users stay out, and so do the logins by which the clusters call each other, since the mirror needs their grants.
A model testing this found three flaws in its first form (`MergePlanTest`). A new driver did not know those logins, so it now waits for the other cluster's first call. A revocation from 0.5.0 removed a later grant, so such a one is only named.
And a grant that the writer deleted and made again, as tools do, stayed away from the standby. Its stamp there now says that it was `forfeited`, and only such a grant comes back.
`revocation_of_a_mighty_user.py` fails without this.

At first the new driver also confirmed the revocation that it had put off. The same case holds the writer's first call back with a proxy, and fails once that mend is taken out.

## Its password, and its rights on the cluster

These are each cluster's own, and nothing compared them. So a password that was replaced because it had leaked went on working on the standby, with no word.

Two clusters salt the same password differently, so only the times can be compared. Each controller now dates such changes (`OwnChanges`), and `check` fails with `access-outdated` where the writer's has no counterpart.
That covers every right on the cluster, such as `Alter`, of any principal that the link selects. It lasts through a flip, when the old password works on the new writer.

This had been rejected, since it would accuse an operator who changes the standby first, as following clients need. The standby's change now counts for 15 minutes, and setting the password again always ends the problem.
The dates are apart from the stamp's history. In it, a standby's own password would have won over the writer's once the principal lost `All`.

## The standby goes first

A failing `check` left the old password working after the writer had confirmed the new one. The standby cannot tell whether its password is the same, nor whether it is its only way in.

| Option | Verdict |
|---|---|
| Let passwords cross | The manual promises that they do not, and it is this file's first bug again |
| Delete or suspend the standby's credential | The same name may be the standby's own brokers, or its only administrator. A routine change on the writer would then stop the standby, or lock out the operator who has to fail over |
| The same, after 15 minutes | The old password works meanwhile, and the lock-out only comes later |
| Count the link as degraded meanwhile | A forgotten password would make a failover lossy |
| Apply it on the writer, but answer with an error | A tool would keep the old password, and be locked out of the writer |
| **The writer refuses until the standby has made the change** (`StandbyFirst`) | Chosen, and the only one built. Nobody is locked out, a tool that manages both clusters gets through by repeating, and no confirmed change leaves the old password |

That covers a new password, a deleted user and a revoked right on the cluster. The price is a refused revocation, so the message names both ways on, and a denial still works at once. A request is refused whole.
The standby judges by its own clock. Of two writers only that of the first link refuses, or each would wait for the other.

A principal without `All` or `ClusterAction` is no broker, and has one password on both clusters. So its other rights on the cluster simply go with the writer's, and return if that gives them again. `User:*` may be the brokers, and is treated as one.

`revocation_of_a_mighty_user.py` fails without the refusal, and `MergePlanTest` has the rules.

## Left

A standby that does not answer in 5 s holds up no change, since a leaked password must be replaceable in an outage. Nor is a request checked that goes straight to a controller, which dials nobody.
The old password then works until an operator acts, and `check` fails.

A second change on the writer within those 15 minutes is missed. So are changes from before 0.6.0, and those of super users and of brokers' logins.

A revocation from 0.5.0 looks the same whether the standby's grant came before or after it, since that has no stamp. `check` fails until an operator decides, and `MergePlanTest` expects it.
