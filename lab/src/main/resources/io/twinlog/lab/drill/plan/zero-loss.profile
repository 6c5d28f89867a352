# The line is cut and the writer's region dies under load. Nobody gives an order, and nothing may be lost.
base = smoke
rtt_ms = 20
partitions = 32
topics = 8
producers = 12
stock_producers = 8
groups = 6
stock_groups = 6
open_transactions = 6
rate_mb_s = 1
records_per_s = 1,000
warmup_s = 5
steady_s = 5
steps = failover-cut, rejoin
zero_loss = block
auto_failover = lossless
