# Rooms in `groups` and `mirror`, and logic written once

## The problem

Each package had about 60 classes, and neither split by moving files: `Shard`, `Notes`, `Returns` and `Groups` needed each other, and the classes of `mirror` reached into `Mirror`'s fields.

## What was done

The compiler's list of every use of a member showed that most edges in the wrong direction were constants, records and short static methods. Those moved down. Three needed a
seam: `LinkMirror.Aligning`, `Sources.UnseenFollowers`, and the collaborators of `SourceLogs`. docs/contributing/architecture.md lists the rooms.

| Choice | Why, and its cost |
|---|---|
| `service(Mirror.class).x` became `service(X.class)` | Constructors would have been better, but others were editing those files. The look-ups remain |
| Members that another room uses are public | Java has nothing between a package and public |
| `Clients` makes every guess at a client | `ArchitectureTest` forbids Kafka's accessors elsewhere. `Clients.id` is for naming a client, and nothing stops a caller from parsing it |
| `GroupCoordinators`, `LinkView.leaderOf`, `LinkState.hasRejoinOrder`, `Batches.find` | Each replaces three or more copies. All those scans now read small batches in blocks, as the recovery point's did |
| `LogTail` stays | It follows a log wherever its leader is, which is another job |
| Nothing was taken from a search for repeated text | By their places, the first 50 pairs outside tests are mostly options, fields and constructors |

`ArchitectureTest` is in `system-tests`. Naming it in a run of `agent`'s tests passes without running it.

## What is left

1. `Aligner` has three jobs: deciding, saving what is dropped (`quarantine`, `compared`, `record`), and attaching a tap (`attach` to `dropDeleted`). `SimWeakening` names two of its methods in text.
2. [A standby's threads](shared-threads.md#still-over-25-on-a-standby).
3. `core.flip.Rehearsal.refused` decides by a message's wording. `core.flip.Rejoin` tests the order's kind by hand, and `LateRetries` has its own scan.
4. `mirror.lossy` also runs at the rejoin after a lossless failover, and the lossy half of a cut is still in `Cutter`.
