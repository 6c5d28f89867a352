# The same story as smoke, light enough for a laptop.
base = smoke
prefix = demo
mode = sync
partitions = 36
topics = 6
producers = 7
stock_producers = 7
groups = 6
stock_groups = 6
open_transactions = 4
rate_mb_s = 1
records_per_s = 1,000
