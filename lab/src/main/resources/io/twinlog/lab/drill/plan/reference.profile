# Times flips on a 32-core machine that is otherwise idle. Keep it as it is, so that releases compare.
base = smoke
heap = 1g
full_speed = true
rtt_ms = 60
partitions = 48
topics = 6
producers = 8
stock_producers = 8
groups = 6
stock_groups = 6
open_transactions = 4
transaction_ms = 10
probe_ms = 20
rate_mb_s = 1
records_per_s = 1,000
warmup_s = 20
steps = switchover, switchover, switchover, switchover, switchover, switchover, failover-late, rejoin
