# The standby deletes a topic first

## The problem

In 0.5.0 the writer deleted a topic, and only the answer waited for the standby. But a deletion has effects in other logs: the group coordinators write tombstones for its offsets, and
the transaction coordinator drops its markers. Those cross through the shadows in milliseconds. A lossless failover in between kept the topic,
[without its offsets and with half of a commit](bugs/half-deleted-topic.md).

The broker that got the request also did all the work, on two threads for each request. So a broker without a lease [let the only whole copy go](bugs/deletion-at-a-leaseless-broker.md),
and [hundreds of deletions](bugs/many-deletions-at-once.md) used up the workers.

## Options, by reasoning

| Option | Verdict |
|---|---|
| Hold every change until the standby has it | A revocation must act at once |
| Have the shadow's reader ignore tombstones of a topic that it still has | It cannot tell them from an operator's deletion of offsets, and the markers stay lost |
| Store an intent on both clusters, and have a promotion finish it | The first plan. It puts a step into every failover, and a standby on 0.5.0 would ignore it |
| Store the intent on the writer, and leave the topic out of what the standby is offered | Chosen. The standby's ordinary sync sets its copy aside, also on 0.5.0, and a promotion has nothing to finish |

## How it works

1. Kafka's controller authorizes the request and charges its quota, as ever. `DeletionStore` then stores a `Deletion` in place of the record that removes the topic. So no path to the controller deletes a linked topic at once.
2. The driver [brings the topic to a recovery point](topics-enter-and-leave.md), and stores that the deletion is *decided*. That closes the topic for good, and takes it out of the writer's catalog.
3. While the link holds its answers, the driver waits until the standby has set its copy aside, or the link has degraded. A standby that levels again copies the catalog first.
4. The driver deletes the topic, or sets it aside if the standby lacked a part. The client's answer has waited for that (`DeletionAnswers`).

A deletion counts only in its generation. After a failover the topic is whole if the standby still had it. If not, the old writer's note tells its rejoin to set the topic aside, so `lost` does not count it.
A switchover finishes what is decided before it takes its final point, and gives the rest a retriable error.

The first build cleared Kafka's record through a `subList`, which Kafka's bounded list makes read-only. The exception left the record in place, so the topic was deleted at once. All that can fail now runs before Kafka plans anything.
The protocol's simulation has no topics. `DeletionSimulationTest` drives the real `DeletionSteps` through 300 seeds instead, with drivers that die or sleep and a line that is cut. Each of three weakened forms breaks its own promise.

## Cost

A deletion takes two more changes of the metadata, and one more confirmation. With `--degrade-after never` and no standby, it frees no disk until the standby is back. While a node of the writer runs 0.5.0, the earlier path is used.

## Leads that a run refuted

Each ran once, with one broker a side, and is not in the suite.

| Lead | What happened |
|---|---|
| A switchover between a decision and the deletion's end | Of 21 deletions sent during one, four were decided before the fence and ended after it. They were gone on both clusters, each with a kept copy. The rest were refused. The eight of those that were read had their records and offsets |
| Offsets go by a topic's name, so a successor's commit could replace the old topic's | A degraded link deleted a topic and made it again, and then failed over. The old topic came back without its successor's offset. It had lost its own too, since the tombstones had crossed |
| An added topic or group is level before it is copied | The writer was killed once the standby showed `zero-loss` after the join. All 20,000 records and the offset were there |
