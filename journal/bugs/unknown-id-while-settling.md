# A transactional producer dies of an unknown ID just after a lossless failover

State: open
Found by: a model running `chaos-small`, synchronous and secured, seed 1, with [pushing](../push.md) on

East had been installed again on empty disks. In the failover to it, broker 103 was killed at `lease-wait`. It followed `__transaction_state-4`, and stayed in that ISR until 3.6 s after the opening.
3 s after the opening, a Java producer of transaction version 1 whose ID belongs to that partition got `InvalidPidMappingException`, which broke `lossless-producer-kept`. It happened once, to one of 20.

The entry was not lost: 4 s later the same coordinator gave the same producer ID its next epoch. The cause is not traced. A guess is that the request passed `MarkedEntries#awaitsSettling` while the
settled entry still awaited its replicas, and so was not in Kafka's cache. Nothing points at pushing, but the seed was not run without it.
