# Both clusters tier segments of four seconds, to stores that are slow, failing or dead much of the time.
base = smoke
tiered = true
mode = sync
rtt_ms = 20
partitions = 30
producers = 20
stock_producers = 20
groups = 10
stock_groups = 10
rate_mb_s = 1
records_per_s = 300
away_s = 3
steps = failover, rejoin, failover-degraded, rejoin, fault, failover-power-loss, rejoin, switchover
fault_kinds = power-loss-broker, wipe-broker
deletions = true
# However full this machine's disk is.
agent.internal.tiered.reserve.percent = 0
