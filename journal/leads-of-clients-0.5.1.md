# The leads about clients, and what became of them

These came from reading 0.5.0, and from a model that tested its clients and connectors. "Staged" means one run on a default link, with one broker a side.

| Lead | Outcome |
|---|---|
| A withdrawn heartbeat loses a share member's assignment | Refuted by the tester's run, in which a share group got through a cut line. Not staged again |
| An applied share acknowledgement gets an error | True, by reading. The error is retriable, and [the record is not skipped](bugs/share-acknowledgements-repeat.md) |
| A deletion of records is refused for good, though it crossed | [Fixed](bugs/refused-write-is-stored.md) earlier |
| So is a commit | Staged, and [open](bugs/misleading-answers-about-groups.md) |
| A held change fails its request's unlinked parts too | Staged behind a cut line with `never`. Both topics timed out at the client, and the unlinked one existed. That answer means "unknown", so it is true |
| A failing interceptor gives a final error after the effect | Not staged. It needs an exception that is not Kafka's, and so another bug. The broker logs it as an error |
| A flip loses a Streams assignment | [Fixed](bugs/assignment-lost-with-its-answer.md) earlier |
| `CONCURRENT_TRANSACTIONS` for offsets ends Java 2.8 | Staged, and [fixed](bugs/offsets-meet-an-ending-transaction.md) |
| Streams 4 under transaction version 1 dies at a lossless failover | Refuted on 0.5.1: six applications went on, and each counted all 4,062 inputs |
| librdkafka's abort is fatal after a long outage | Not reproduced: ten producers aborted and went on. Their timeout was 10 s and the outage longer, where the lead's was 70 s |
| aiokafka dies, and kafka-python hangs, in a transaction | Not staged. Taken for [the known issue](bugs/clients-that-lose-their-coordinator.md) |
| After a failover an old transactional ID starts at epoch 0, where Flink stops looking for open transactions | The epoch is staged, and is 0. Flink was not run, so the stall is neither shown nor refuted |
| A dismissal makes an empty group's offsets expire early | Staged, and [fixed](bugs/own-group-expires-early.md) |
| A late group coordinator loses something in a failover just after a switchover (K146) | Refuted by `by-hand/late_coordinators.py`, in three forms |
| After a failover of two links, a share group got no record for 137 s | Seen once, at a load of 260 on 32 cores, and not staged. One thread gives Kafka the state that crossed and notes every other group's, each with a timeout of 5 s. A second thread would help only where the notes are what is slow, so none was added |
| The twelve known bugs that were ranked for another attempt, and the ten lesser ones | [One table](known-bugs-of-0.5.0.md) has each |
