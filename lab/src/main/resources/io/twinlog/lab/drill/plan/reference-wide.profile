# The same with 1,000 partitions. Denser probes would time the machine.
base = reference
partitions = 1,000
topics = 10
probe_ms = 100
warmup_s = 40
