# A fault in each kind of flip, at the size of smoke, with light clients too.
base = smoke
rtt_ms = 20
producers = 200
stock_producers = 20
groups = 24
stock_groups = 12
steps = switchover, failover-isolated, rejoin
faults_in_flips = true
# Listed, so that a new kind of fault does not change what the suite's seeds draw.
fault_kinds = kill-broker, pause-broker, wipe-broker, fill-broker, old-disk, isolate-broker, kill-controller, pause-controller, fill-controller, pause-witness, wipe-witness, restart-region, pause-region, isolate-region, cut-line, slow-line, flap-line, power-loss-broker, kill-broker, pause-broker
compacted = true
load_processes = 2
replay = false
