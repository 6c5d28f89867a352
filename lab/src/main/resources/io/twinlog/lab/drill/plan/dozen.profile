# For separate machines: a quarter of kestrel, so that each broker has its full load.
base = kestrel
brokers = 12
controllers = 1
partitions = 3,000
topics = 125
producers = 5,000
stock_producers = 50
groups = 750
stock_groups = 25
open_transactions = 125
rate_mb_s = 500
records_per_s = 100,000
