# Wrong results that the manual admitted, and the known issues did not list

A reading of 0.3.1's manual found 13 passages that describe a wrong result under default settings. Each is sorted here by what 0.5.0 does about it.
Those that remain are staged by the test that is named.

| Caveat | In 0.5.0 | Test |
|---|---|---|
| The standby follows a writer's loss of power | Mended: [the standby is the last replica](last-replica.md) | There |
| A failover undoes a revocation or a new password that had not crossed | Gone on a synchronous link, where [the answer waits](changes-wait-for-the-standby.md). Otherwise a known issue | `limits_of_a_lossy_failover.py`, and `changes_wait_for_the_standby.py` |
| A failover brings back a deleted topic | The same | The same |
| The writer's retention deletes what was never copied | Gone while a synchronous link holds, since [retention obeys the watermark](bounded-watermark.md). Otherwise a known issue, and reported as a gap | `offset_below_a_gap.py`, for the gap |
| After a stall of five to ten minutes log starts go on, and a failover can lose results whose input is gone | A known issue, outside a lossless failover | `CausesTest`, with its own clock |
| A suspended virtual machine can wake with a lease that has ended | Mended where the wall clock is right on waking. Otherwise a known issue | `SuspendedWriterTest` |
| An old writer's direct listeners serve the lost suffix until the rejoin | On a synchronous link the suffix lies above the watermark. Otherwise a known issue | `limits_of_a_lossy_failover.py` |
| `lost` can miss a backup from the writer's last three seconds, and takes another producer's equal record for a resend | Mended: [complete only on proof](complete-only-on-proof.md), and [guessed fates](bugs/guessed-fates.md) | There |
| Share groups get acknowledged records again, with their delivery counts reset, at any flip | A known issue, [since fixed](bugs/share-acknowledgements-repeat.md) | `share_acknowledgements.py` |
| A client with the name of a member that is led back is given that member's old end | A known issue, after a failover that lost something | `OwedResetsTest` |
| A standby's loss of power sets exactly-once groups back, and stops them | By design, and [now reported](bugs/results-lost-with-power.md) | There |
| A version 1 commit that survived can be answered "fenced" | A known issue, after a failover that lost something | `UnluckyProducersIT` |
| A commit can be kept without one that it depended on by other means | The same. Nothing shows such a dependency | `limits_of_a_lossy_failover.py` |
| A restored topic lacks offsets that were compacted away before they were collected | Mended, unless the collection fails for a minute | `deleted_under_a_transaction.py` |

A lease now ends by the wall clock too. A step of that clock costs a healthy broker its lease until the next renewal, which is time and not an answer. Grantors still count on the monotonic clock alone,
where a suspension only makes them wait longer. If both clocks stood still, nothing in the machine shows the suspension.

The offsets of a deleted topic could have been read while [its deletion is held](topics-enter-and-leave.md). That needs a place to store them, and misses the deletions that are not held.
Instead neither the offsets log nor its shadow is compacted in segments that were written in the last minute, so a tombstone removes nothing until then.
