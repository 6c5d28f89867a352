# The main job with 2,000 partitions on 2 x 5 brokers.
base = chaos
controllers = 1
full_speed = true
partitions = 2,000
producers = 2,000
groups = 400
steady_s = 15
steps = switchover, switchover, failover, rejoin, switchover
faults_in_flips = false
compacted = false
