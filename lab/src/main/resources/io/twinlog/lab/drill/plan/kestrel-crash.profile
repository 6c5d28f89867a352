# A broker dies under load in the middle of each flip.
base = kestrel-local
steps = switchover, failover, rejoin
faults_in_flips = true
fault_kinds = kill-broker
fault_moments = cut, partitions
