# The region dies in mid-transaction while some standby brokers are far behind the others.
base = smoke
rtt_ms = 20
open_transactions = 500
transaction_ms = 1,000
rate_mb_s = 2
records_per_s = 1,000
warmup_s = 12
steady_s = 6
steps = failover-lagging, rejoin
