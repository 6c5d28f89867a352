# The writer's region loses power under load, fails over and rejoins, five times over.
base = smoke
rtt_ms = 20
rate_mb_s = 1
records_per_s = 1,000
steady_s = 3
steps = failover-power-loss, rejoin
rounds = 5
