# The rate on separate machines

## The questions

On one machine the clients, the relay and both clusters share 32 cores, and 2 x 48 brokers do not run at all.

1. On 2 x 6 brokers, each with its real load of 42 MB/s and 250 led partitions: what do the machines carry with stock Kafka, what does a synchronous write add, where does its time go, and what does a broker's death cost?
2. On 2 x 48 at a low rate: where do the late partitions wait, and does the link stay level through a cold start, a switchover and a broker's death?
3. On 2 x 48 at the highest rate that stock Kafka holds there: does it stay level, and are a switchover and a failover lossless?
