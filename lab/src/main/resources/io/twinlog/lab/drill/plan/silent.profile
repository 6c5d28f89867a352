# The writer's region goes silent under default Java clients, which the standby must call over.
base = smoke
mode = sync
rtt_ms = 60
partitions = 60
producers = 20
stock_producers = 20
groups = 10
stock_groups = 10
rate_mb_s = 1
records_per_s = 500
steady_s = 40
steps = failover-silent, rejoin
agent.silent.region.consumers = true
agent.silent.region.hold.ms = 5000
