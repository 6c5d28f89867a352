# `check` tries the other direction (partly not in the product)

What is headed 0.4.0 is about that shelved release (be8603d1). The product has only the parts of it that an entry in [bugs/](bugs) says were carried over.

## The problem

`check` passed for a standby with `group.version=0`, without the clients' login mechanism, with an advertised address that led nowhere, and with a stale
password behind an open connection. It looked only at what the link was doing, and none of these matters before a flip.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| Where | In the command, with Kafka's admin calls; or in the brokers | Brokers. The command has neither their network nor their logins, a monitor may not describe settings, and alerts need the result too |
| When | On each `check`; or ahead | Ahead. A silent address takes longer to give up on than a status may take, and metrics ask every five seconds |
| Which settings | All must be equal; or a rule for each | A rule. Two real clusters differ in dozens of harmless settings, and a check that always fails is ignored |
| Delegation tokens | Copy them; or fail | Fail. A token's secret is derived from the cluster's key, so copying works only with equal keys, and needs renewal and expiry to be merged too |
| Who dials | Every broker each address; or the driver all, and the others in turn | The latter: at 2 x 48 it is 95 logins a cluster in five seconds instead of 2,304, by arithmetic |

A unit test walks Kafka's own list of broker settings, and fails on one that has neither a rule nor a stated reason to have none.

A failed dial alone would make `check` fail for the seconds in which a dead broker is still listed. So a failure counts only if the other cluster then
confirms that the broker is up, and a second dial fails too.

The witness is tried with a new TLS context each time. A new connection of the usual client would resume its session, and so never look at the certificate again.

## Passwords, super users and following addresses (0.4.0)

| What | First idea, and why not | Chosen |
|---|---|---|
| PLAIN passwords | A keyed hash with a fresh challenge is an oracle for guesses | 32 bits of PBKDF2 with a fixed salt, over TLS only. It says less than the SCRAM keys that cross |
| `super.users` | Comparing the lists fails every pair whose brokers have their own principals | Only principals seen to produce or fetch on a following listener count |
| Following addresses | Brokers often cannot reach them by design, so a plain try gives false alarms | A failure counts if the same try works with the clusters swapped: each dials its own, and each the other's |
