# One object for each write

## The problem

A review counted 16 classes in 8 packages that a produce request passed, each registered by itself and ordered by a list of names. Twelve walked its partitions again, and ten looked up the link again.
What one step noted for a later one lay in tables by request, connection or producer ID, some of which forgot their oldest entries under load. Work on a faster write had no file to start from.

## Options

| Option | Verdict |
|---|---|
| An enum of steps, at which each class registers | The same list of names, with types. A reader still could not follow a call. Not built |
| **`start.WritePath` calls each step, and hands it the `Write`** | Chosen. It costs eight classes their privacy |
| Look the links up once for the whole request | Wrong. An answer is judged by the link's state as it leaves, so there is one look on arrival and one for the answer |

| Where a request keeps its `Write` | Verdict |
|---|---|
| A field woven into Kafka's `Request` | Cheapest, but unit tests run without the weaver. Not built |
| A weak map | It has one lock, and the `Write` would keep its own key alive. Not built |
| **A concurrent map, left at the answer** | Chosen. A request that ends in a hang-up has no answer, so a sweep every 5 s takes those |

## What went

Seven tables: `PacedWrites`' resumed requests, `FinalRefusals`' untried batches, `AddedWrites`' epochs, and `SequenceGaps`' sender, transactors, and two kinds of refusal.
`SequenceGaps` now asks which request Kafka's thread is handling, as `HeldWrites` already did. Its tables of refused partitions and connections to close stay, since they outlive a request.

Three interceptors that every kind of request meets still come first: `ClosedCluster`, `UnconfirmedLogins` and `Following`.

One thing differs. A transactional write with a malformed batch used to fail as a whole in `AddedWrites`, and is now left to Kafka, which refuses that partition.

No gain in speed is claimed, and none was measured.
