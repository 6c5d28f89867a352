# For separate machines: a promotion with 20,000 producers and 3,000 groups that are all stock clients.
base = kestrel
stock_producers = 20,000
stock_groups = 3,000
rate_mb_s = 2
records_per_s = 4,000
retention_s = 0
steps = elections, failover, rejoin
