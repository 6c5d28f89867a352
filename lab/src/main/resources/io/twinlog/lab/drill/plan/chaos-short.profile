# A fault in each kind of flip, at the size of smoke, with light clients too.
base = smoke
rtt_ms = 20
producers = 200
stock_producers = 20
groups = 24
stock_groups = 12
steps = switchover, failover-isolated, rejoin
faults_in_flips = true
compacted = true
load_processes = 2
replay = false
