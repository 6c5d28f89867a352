# The standby polls a catalog (partly not in the product)

Its rule for permissions was [replaced](permissions.md), and what is headed 0.4.0 is about that shelved release (be8603d1).

## The problem

The standby needs the writer's topics with their IDs, their settings, and the permissions that applications use, soon
after they change and cheaply when they do not.

## Options

| Option | Why not, or why |
|---|---|
| Kafka's admin calls | Each round describes every topic, and they never return SCRAM keys. Not built. |
| Follow the writer's metadata log | Needs access to its controllers, and every record format of both Kafka releases. Not built. |
| One call that returns a catalog, or only its digest when nothing changed | Chosen. |

Measured on 2 x 3 brokers with a 60 ms round trip, on a shared 32-core machine at load average 150:

| | |
|---|---|
| From the writer's answer until the standby lists a new topic, 30 times | median 208 ms, worst 405 ms |
| The same for 1,000 topics created at once, one run | 2.2 s |
| Comparing two catalogs of 12,000 topics, in memory | 22-34 ms |
| Size of that catalog, sent whole after any change | 1.2 MB |

A poll is not enough at a switchover: a topic made within one poll of the fence would be missing on the new writer, and
then removed from the old one. The first version only checked before the drain. Now the standby matches the fenced
writer's catalog while it catches up, and both sides read through their controllers first, since a stale catalog must
never make a topic count as absent.

An ordinary poll still trusted the writer's driver, which was wrong too. A broker that has lost its controller takes itself
for the driver, and a failing region may leave only that broker. The standby then deleted a user whom that broker had
missed, and the failover made it final. Ignoring catalogs with a lower metadata offset would need the standby to remember
one across a change of its driver. Instead the writer reads through its controller whenever it has news, so a quiet poll
costs no more than before. `UsersIT` stages it.

Permissions cross before topics. A broker applies its metadata in order, so a new user used to wait for every new partition
before it, while clients could already dial that broker.

## Whose permissions win

This was the rule up to 0.2.1; [stamps](permissions.md) replaced it.

Making the standby equal to the writer would delete the standby's own ACLs, and could replace the password that its
brokers log in with. Only adding would leave a revoked grant in force after a failover. So the standby keeps a ledger of
fingerprints of what both have had, and changes only that. The writer sends the ledger from its own time as a standby,
which carries a revocation to an old writer that was down.

## Inherited defaults on the new writer (0.4.0)

With defaults of 7 days and 1 day, a switchover left 7 days set on each topic, and raising the new writer's default to 30 changed nothing. Removing the setting at the flip would delete six
days of records. So the link remembers which default it replaced, and the setting goes once that has changed. It waits until every registered broker has the new default, since in a rolling
restart one with the old would delete what the others keep.
