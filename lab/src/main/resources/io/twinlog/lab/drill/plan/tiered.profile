# Both clusters tier segments of four seconds, to stores that are slow, failing or dead much of the time.
base = smoke
tiered = true
rtt_ms = 20
partitions = 30
producers = 20
stock_producers = 20
groups = 10
stock_groups = 10
rate_mb_s = 1
records_per_s = 300
away_s = 3
steps = unclean-election, failover-unclean, rejoin, fault, switchover
fault_kinds = wipe-broker, old-disk
deletions = true
