# The suite on cores of half the speed

**Problem.** 6d4fd60f passed `.ci/run` in 39 minutes. On another day it took 72, and eight jobs failed. Each job needed 2.2 times the CPU seconds, and 2.4 times as long.
So the cores were slower, and the schedule was not at fault. Even a unit test that only computes took twice the CPU.

| Option | Verdict |
|---|---|
| Scale the tests' limits by the machine's speed, or repeat a job that failed | No. Either would have hidden the product's faults below |
| Run fewer jobs at once | No. The CPU was 84% busy as before, and the run must end within 90 minutes |
| Move long tests out of the suite | No. They guard fixes |
| Trace each failure, and run the cases on too few cores to find more | Chosen |

| Failure | Cause |
|---|---|
| `reports_around_a_rejoin` | The product: [a dry run left out a partition](bugs/rejoins-dry-run-skips-partitions.md) |
| `many_deletions_at_once` | The product: [deletions overtook each other](bugs/deletions-overtake-each-other.md) |
| `CrossingTransactionsIT` | [Java's admin client](bugs/listing-while-a-broker-joins.md), which a migration used in the same way |
| `group_that_zookeeper_cannot_fence` | [librdkafka's admin client](bugs/librdkafka-admin-and-new-coordinators.md) |
| `mass_revocation` | [Kafka's answer takes quadratic time](bugs/oversized-grant-times-out.md) |
| `resets_and_power` | The test: [its loss of power took a synced write](bugs/synced-reset-cut-by-the-sandbox.md) |
| `relinked_head` | The test: [retention came before it](bugs/relinked-head-expired-early.md) |
| `silent_region` | The test: it waited for a lag of 0 under steady writes |

About 300 of the 340 cases then ran once, seven at a time on 15 such cores, two thirds of them before these fixes. Four of the eight failed again, and six others.
One of those six was [a restore that gave up](bugs/restore-gives-up-half-way.md). The other five were [secured sandboxes](bugs/redials-swamp-a-starved-node.md).

A whole run on such cores then failed on [a fix that was taken out again](bugs/backup-of-a-deleted-link.md), on [a share group that skipped](bugs/offsets-past-discarded-records.md), and on [a race in a share group's deletion](bugs/deleted-share-group-is-refused.md).

## What is left

These depend on speed, and failed or came near to it at load averages of about 300:

- `many_deletions_at_once` needed up to 56 of its 90 s.
- `reports_around_a_rejoin` needs a broker to start within 60 s, and that took up to 44.
- `WholeTransactionsIT` once missed 200 commits in 60 s, at a steady 2.3 a second.
- `SynchronousDrillIT` once ran out of its 900 s while it checked.
- A command greets a single address once, for 4 s. One case failed so, and `hidden_from_the_login` once on an error that was not kept.
