# A synchronous and an asynchronous link on one listener. Each region is lost with the writers apart, and one with both.
base = smoke
mode = sync
second_link = async
rtt_ms = 20
partitions = 18
topics = 6
producers = 12
stock_producers = 12
groups = 12
stock_groups = 12
latest_groups = true
open_transactions = 2
rate_mb_s = 1
records_per_s = 200
warmup_s = 2
steady_s = 5
steps = second:switchover, second:failover, rejoin, switchover, failover, rejoin, failover, rejoin
