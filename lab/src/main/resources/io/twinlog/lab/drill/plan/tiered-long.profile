# Segments of one second, two lossy failovers, and unclean elections behind a cut line.
base = tiered
records_per_s = 1,000
tiered_segment_ms = 1,000
steps = switchover, unclean-election, failover-isolated, rejoin, fault, unclean-elections, failover-lagging|failover-unclean, rejoin, fault, switchover
