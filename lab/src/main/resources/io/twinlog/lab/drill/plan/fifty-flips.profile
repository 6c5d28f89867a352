# 50 flips in a row. No node restarts, so whatever a flip leaves behind adds up.
base = chaos-short
compacted = false
faults_in_flips = false
rate_mb_s = 1
records_per_s = 500
settle_s = 0
steps = switchover, switchover, switchover, switchover, failover-isolated, rejoin
rounds = 10
watch_growth = true
