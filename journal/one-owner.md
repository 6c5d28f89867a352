# One stored owner for each transaction

## The problem

Under a link of some topics, four parts each had their own idea of whose a transaction was. The log went by the group's name, the fence by a memory of the offsets' topics, a marker's leader by a memory of the group, and the
recovery point took every link. Testers of 0.5.0 showed an acknowledged commit [undone](bugs/switchover-undoes-unlinked-commit.md), [torn](bugs/switchover-tears-unlinked-commit.md) and
[parked for good](bugs/standby-parks-unlinked-commit.md), and [a marker that waited for a lost link](bugs/lost-link-holds-other-transactions.md).

## Options

All were judged by reasoning.

| Option | Finding |
|---|---|
| Let the fence go by the group's name too | Consistent, but every flip aborts unlinked pipelines, and on a standby none can run |
| Store the abort before a rejoin ends any offsets | Stops the tear, and nothing else |
| Ask the offsets log whenever the owner matters | A call for each commit, and the log cannot say once the marker has landed |
| Put the owner in the record's trailer | 0.5.0 would drop or misread it |
| **Keep the mark, add "no link" and "only a group so far", and store it again when offsets are admitted** | Chosen. Under a link of some topics, 0.5.0 reads both as no link's |

## What was built

Kafka writes nothing for a repeated adding, so `Admission` has it store the same partitions again, and lets the offsets in once that record has crossed. Under version 2 the admission comes before the adding.
If the coordinator has moved in between, the adding is refused, and the client's retry is admitted anew. Only a link's writer gives it a transaction or takes one from it.

The completion keeps the mark in its start time. So a restarted coordinator knows whether an idle ID is a bystander's, which a rejoin, a start and a repeated commit all need. Kafka requires a start's record to have no
start time, so from a start to the first transaction the owner is only in memory.

A wrong guess: that a start of unknown owner could [wait for every link](bugs/start-of-an-unknown-id.md).

## Cost

A version 1 transaction that sends its offsets first, on a direct listener of a link of some topics, writes one more record. Under a link of all topics and some groups, linked offsets now take a local call too.
Unless the link covers everything, `kafka-transactions.sh describe` shows no start time for an ended transaction. None of this was timed.

## Checks

`CoordinatorSimulationTest` also runs with a link of some topics and two unlinked pipelines. It fails if offsets do not wait for their owner's record, if the owner goes by the group, or if the gate cannot ask for it.
Its gates are the real ones, but the storing of the owner is a model. The drill has no unlinked pipelines yet.

By hand, on 2 x 3 brokers, eight unlinked librdkafka pipelines on both clusters made 3,140 commits through six switchovers and two failovers of a live writer. None got an error, and every group ended at its last offset.
On a standby, a fenced unlinked pipeline of either library is told so at once. Five Java producers whose epochs ran out at a switchover or a lossless failover went on, and only the open transaction was aborted.
