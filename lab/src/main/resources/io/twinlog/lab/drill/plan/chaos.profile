# Seeded faults under load, between flips and in the middle of them.
base = smoke
brokers = 5
controllers = 3
heap = 1g
rtt_ms = 20
partitions = 1,000
topics = 100
producers = 500
stock_producers = 200
groups = 100
stock_groups = 100
open_transactions = 100
transaction_ms = 500
rate_mb_s = 20
records_per_s = 5,000
warmup_s = 15
steps = switchover, rebuild-standby|restore-standby, fault, failover-isolated, rejoin, unclean-election|unclean-elections|unclean-allowed, failover-silent, rejoin, failover-lagging|failover-unclean|failover-power-loss, rejoin, switchover
faults_in_flips = true
compacted = true
# Its faults leave clients no time to open their sockets to the standby.
short_timeouts = true
