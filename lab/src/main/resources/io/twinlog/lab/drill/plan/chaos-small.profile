# The steps and faults of chaos, for a machine with 8 cores and 24 GB of disk.
base = chaos
brokers = 4
heap = 768m
partitions = 240
topics = 20
producers = 200
stock_producers = 20
groups = 30
stock_groups = 12
open_transactions = 20
rate_mb_s = 2
records_per_s = 1,000
warmup_s = 10
