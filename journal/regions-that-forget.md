# Regions that forget (partly not in the product)

What is headed 0.4.0 is about that shelved release (be8603d1). The product has only the parts of it that an entry in [bugs/](bugs) says were carried over.

## The problem

Release 0.2.1 assumed that a whole cluster's state never goes backwards. A region installed again at its addresses acknowledged up to 15 of 20
writes, and one restored from between a failover and its failback acknowledged 700 to 820 records beside the real writer, with nobody vouching.

## An empty cluster

| Option | Verdict |
|---|---|
| Closed while it has no topics, with nothing stored | No hook. But it also closes an idle cluster that is getting the agent by a rolling restart, and `link create` makes topics before it stores the link. |
| A mark among the first records of the metadata log | Chosen. One hook, and exactly "first started with the agent". |

A closed cluster hangs up rather than answering with an error, since a client that gets any answer stays. It cannot know which listeners are for
applications, so only the inter-broker one answers, which leaves Kafka's tools a way to create the link's logins.

A backup from before the link has no mark. It closes when the other cluster names a link that it lacks. That is also what a writer hears after deleting
its link while the old writer was away, and closing that one would be an outage. A list of deleted links would miss those deleted under 0.2.1. The
cluster's range of producer IDs tells the two apart with nothing new stored: it is claimed for the first link and never given back.

## A restored writer

The first plan was the obvious one: a restarted lone writer asks the witness once whether its generation and term are the latest, and then grants its own
leases again. Three schedules, found on paper, break it:

1. The standby is armed, or made the writer by a switchover, while both are cut off from the witness. The witness then confirms the backup in good faith.
2. The witness restarts after confirming, forgets that the writer is alone, and lets the armed standby fail over.
3. The standby is the one restored, and fails over to a generation that has long been written.

Each can be patched by making arming and switchovers wait for the witness. Instead the answer is simply an ordinary lease: the witness already grants only
the latest ticket, only after hearing the other cluster, and a failover already seals it. So the right to grant oneself is kept in memory alone, given by
the commit of a failover, a new link or the operator's word, and handed between brokers and controllers. No term is raised at arming, and nothing is stored.

The price: a lone writer that restarts as a whole depends on the witness until its standby is back, where the first plan would have needed it only once.
While the witness answers it costs no time, since the first lease comes before Kafka opens its listeners. Killing and starting all nodes of a lone writer stopped
one producer for 12.3, 13.1 and 12.6 s at eb40e25, and for 12.7, 12.5 and 12.4 s at a8e8ac7 (`bench/Outages.java`, 2 x 3 brokers, 60 ms, an idle machine with 32 cores).

Schedule 1 also needed the switchover to stay armed, and the witness never to have leases out to both clusters. Without that second rule the simulation
gives two writers only with a fault made for it: both regions lose the witness, switch over, and the old writer is restored.

## Ways on

The simulated operator now acts on the remedies in `status` and on the refusals, by their words. That found two circles in the first 16,000 seeds that
reading had not: a deletion under way whose standby was then installed under a new ID (5 seeds), and a restored standby whose peer was rejoining a later
generation (1 seed), where "restart the witness" could not help because the peer told it again.

Seed 4011921 gave two writers: one cluster took over and deleted its link, and the other, still unaware, was told to replace its standby. A replacement now needs
a closed cluster, or the operator's word.

A deposed writer that takes over skips to a later generation of its own parity, so no restore makes both clusters write the same one. A standby cannot
skip, since its cut needs the recovery point of its own generation. So when both regions are restored, the way on is to restart the witness.

## What only real processes showed

After a replacement and one more switchover, the rejoin waited for ever at "replacing group offsets". The survivor still had its copy of the lost cluster's
`__consumer_offsets`, and the new cluster wrote that log again from epoch 0, so the old copy passed for its beginning. The writer now deletes its shadows when it
replaces a standby, and when it sees the other's state go backwards.

A cluster that forgets also issues its producer IDs again, while their first owners run on. Each broker's start now moves the next ID up to a floor that
grows by one each millisecond.

## Backups older than a setting (0.4.0)

**A second link.** The range of producer IDs tells only whether a cluster ever had a link. So a backup from before its second one stayed open beside that link's
writer. The controller now lists the links that it deletes. Earlier releases kept no list, and closing a cluster for a link that it deleted under one of
them would be an outage. So the other cluster says whether a deletion would show: it notes when both had the link under 0.4.0.

**A witness.** The change raises the term, and the heartbeat takes that to the old witness, but only if it answers then. One that was cut off and did not restart
still grants to a backup. Letting a witness forget a quiet link would close this, but also costs a lone writer its witness after each long outage. Instead both drivers
keep the old address and tell it the link's new seat once it answers, which makes it forget the old one.

**The restore that no driver saw** needed no change. Since logs are compared by their batches, and shadows are too, an old shadow no longer passes for the
beginning of the restored log. `LostRegionIT` now stages it, with the floor of producer IDs.

**A closed cluster still greeted.** Twice in a row under load, a new producer never reached the healthy writer. The writer named the standby's broker, the emptied standby answered its `ApiVersions`
with "wrong cluster, bootstrap again", and the client dropped every connection. A thread dump showed it waiting for the answer to an `InitProducerId`, presumably one that went with them. It now hangs up on a greeting that names a cluster.
