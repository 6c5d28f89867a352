# The main job with deletions, short retention and a failover that loses seconds of writes. Add librdkafka_python.
base = smoke
rtt_ms = 20
producers = 20
stock_producers = 20
groups = 12
stock_groups = 12
rate_mb_s = 1
records_per_s = 1,000
latest_groups = true
deletions = true
steps = switchover, switchover, failover-isolated, rejoin, switchover
