# A synchronous link on separate machines

## The question

One machine cannot run 2 x 48 brokers with 12,000 partitions, and there the slowest of 96 sets every tail. At a low rate:
does a synchronous link become level and stay so, is any sound broker [fenced early](a-dead-standby-broker.md), what do writes cost, and are a switchover and a failover lossless, and how long?
