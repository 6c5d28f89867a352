# Which ACLs a migration brings

## The problem

A migration copied ACLs by the link's rules, less the link's narrowing. It [dropped a denial](bugs/migration-dropped-a-denial.md), [reached the destination's own names](bugs/migration-wildcards-reached-own-names.md),
and [opened or closed names without ACLs](bugs/migration-names-without-acls.md). The aim: migrated names have the source's access, and all others keep their own.

## The rule

`MigratedAccess` finds, for each type of resource, the prefixes and names that are wholly the migration's. Every ACL is cut to that one set, so a name gets all of its ACLs or none.
`MigratedAccessTest` judges 3,000 random pairs of clusters as Kafka's authorizer would. The ACLs are applied before the copies exist, and once more behind the fence.

All options were weighed by reasoning.

| Option | Why not |
|---|---|
| Narrow in the authorizer, as a link does | The ACLs must outlast the migration and the agent |
| Keep wide grants, and carry every denial that they reach | Those denials hit the destination's own names |
| Cut everything to existing names | An application with a prefix could make no new topic, even after a whole cluster moved into an empty one |
| Cut wide ACLs on transactional IDs too | Nothing says which IDs move, so their producers would be locked out after a cut-over with no way back. They are refused until the operator has added them |
| Refuse where `allow.everyone.if.no.acl.found` differs | The only way on would be a restart, or an ACL by hand for each name |

## The source's default

A broker lists `allow.everyone.if.no.acl.found` if it was given, but withholds its value. So a refused made-up name proves it off, and so does its absence from the list. Only a trial ACL that shuts the login out proves it on.
A super user sees neither effect. The names then stay closed, and the cut-over waits for the operator's word.

## What is left

- The destination's own wide ACLs apply to migrated names too, as to any new topic.
- A transactional ID without ACLs, and a name that is made later, follow the destination's default.
