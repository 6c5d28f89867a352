# Flips at full size

## The questions

One machine cannot run 2 x 48 brokers, and a flip there waits for the slowest of 96. With 12,000 partitions, 20,000 producers, 3,000 groups and 500 open transactions on a default synchronous link:

1. Do the promises hold through an unclean election in every partition, a failover of every partition, and promotions with all those producers?
2. How long do a switchover, a late failover, an outage with no operator, a rejoin and each command take?
3. Where does the time of the slowest partition, transaction and group go?

The smallest cluster for that has a machine for each of the 96 brokers. Brokers of four cores were 77% busy at 100 MB/s, and times are to be judged with a third idle, so they get six.

The first run left two more, for a second of the same size:

4. Do default producers come back sooner if the standby lets them keep their sockets, also when the dead region is 60 ms away?
5. Does the unclean election pass once the check has the disks' tears and reads both clusters afresh?
