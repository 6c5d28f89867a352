# Limits of flips that break no promise

IDs: K27, K31, K47, K49, K50, K52, K53, K73
State: no bug
Found by: a model testing release 0.3.0 by reading its code and journal

## Judgement

These were judged by reading, and none was staged again.

K27: a client can move to the former standby only after the link is deleted and the agent removed, when no code of Twinlog runs. Until then its
following listeners stay closed.

K31: `--vouch-peer-dead` states that the other cluster takes no writes. A writer that needs neither witness nor peer cannot be stopped from outside,
so a false word gives two writers. It is refused while any broker of that cluster answers.

K47: a broker that cannot be dialled costs time, and `status` names its partitions.

K49: a lone writer whose nodes were all down needs the witness, the peer or `continue-alone`. That is the promise, and what keeps a backup from
writing.

K50: the promise is about 70,000 topics to a link.

K52: Kafka holds the high watermark for up to `replica.lag.time.max.ms` after a log directory fails. The partition is listed as pending and opens by
itself.

K53: `link delete` waits for a leader, names the partition, and the writer goes on. A lost replica is replaced by an empty broker of the same ID. A
dead producer's transaction ends at its timeout, as in any cluster.

K73: the promise lets members join and send heartbeats without a lease. Their commits need it.
