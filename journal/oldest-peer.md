# This release runs beside 0.3.1, and nothing older

## Problem

About 60 branches asked whether a cluster or the witness spoke protocol 3 or 4. With them came a phase for draining transactions, a second way of copying permissions, and seals without a hold.
The suite ran none of it on processes. It was not dead code either: a peer that had not answered yet counted as protocol 0. So a broker that started while the witness was down left no notes
for absent followers, and handed over unarmed.

## Choice

Delete the branches, and refuse an older node in three places.

| Where it is | How it is known | What happens |
|---|---|---|
| The other cluster, or the one that a command names | Kafka's greeting lists the levels of `twinlog.version` that the node supports | The connection is refused, with the address |
| The same cluster | Its registration | The new node stops after 30 s. A cluster that was upgraded while stopped shows old registrations for up to a broker's session |
| The witness | Its answer to `AskVersion` | `witness-too-old` blocks. Only leases are asked of it, so that production goes on |

Kafka cannot keep the new node out for us. That would take a lowest supported level of 4, and a cluster with no link has level 0. Nor does `AskVersion` show an older cluster before it has a link.

What earlier releases stored is still read: the phase `DRAINING`, which now goes straight on to `FENCED`, the ledger of copied permissions, and restores that 0.3.0 accepted.

## Tests

| Gone | In its place |
|---|---|
| The shapes of protocol 1's calls | Those of protocol 4, made from 0.3.1's classes. Two calls and three fields are left out, which 0.3.1 needs only beside older releases |
| `AccessPlanTest`'s three plans | None: that code is gone, and `MergeTest` has the only way that is left |
| A take-back at an older witness; a failover at one | `aFailoverWaitsForAWitnessThatKnowsConditionalSeals` |
| No take-back beside 0.3.0 | A take-back beside 0.3.1 |

`system-tests/by-hand/upgrade_stopped.py` passed once on a real pair of 0.3.0: the command's refusal, a controller that stops, the peer named in `status`, and a switchover after both were upgraded.
An older witness was not staged on processes.

## What is left

The rounds that a node of 0.1.0 needed (`old_node`), and some handlers of `Unsupported` for calls that 0.3.1 has.
