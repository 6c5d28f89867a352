# Wrong results that the manual admitted, and the known issues did not list

A reading of 0.3.1's manual found 13 passages that describe a wrong result under default settings. Each is sorted here by what 0.5.0 does about it.
**The sorting is by reading.** Where no test is named, nobody has staged it.

| Caveat | In 0.5.0 | Test |
|---|---|---|
| The standby follows a writer's loss of power | Mended: [the standby is the last replica](last-replica.md) | There |
| A failover undoes a revocation or a new password that had not crossed | Gone on a synchronous link, where [the answer waits](changes-wait-for-the-standby.md). Otherwise a known issue | `changes_wait_for_the_standby.py`, for a user |
| A failover brings back a deleted topic | The same | The same |
| The writer's retention deletes what was never copied | Gone while a synchronous link holds, since [retention obeys the watermark](bounded-watermark.md). Otherwise a known issue, and reported as a gap | None for the first |
| After a stall of five to ten minutes log starts go on, and a failover can lose results whose input is gone | A known issue, outside a lossless failover | None |
| A suspended virtual machine can wake with a lease that has ended | A known issue | None: the sandbox cannot stop a process's monotonic clock |
| An old writer's direct listeners serve the lost suffix until the rejoin | On a synchronous link the suffix lies above the watermark. Otherwise a known issue | None |
| `lost` can miss a backup from the writer's last three seconds, and takes another producer's equal record for a resend | Mended: [complete only on proof](complete-only-on-proof.md), and [guessed fates](bugs/guessed-fates.md) | There |
| Share groups get acknowledged records again, with their delivery counts reset, at any flip | A known issue. Their contract allows it | None for this entry |
| A client with the name of a member that is led back is given that member's old end | A known issue, after a failover that lost something | None |
| A standby's loss of power sets exactly-once groups back, and stops them | By design, and [now reported](bugs/results-lost-with-power.md) | There |
| A version 1 commit that survived can be answered "fenced" | A known issue, after a failover that lost something | None for this entry |
| A commit can be kept without one that it depended on by other means | The same. Nothing shows such a dependency | None |
| A restored topic lacks offsets that were compacted away before they were collected | A known issue. They are collected about 2 s after the deletion | None |

Two of these have a way out that was not built. A lease could also be checked against the wall clock, which a hypervisor corrects on waking; but a step of that clock would then
stop a healthy writer, and the correction may come after the first write. And the offsets of a deleted topic could be read while [its deletion is held](topics-enter-and-leave.md), before any tombstone exists.
