# chaos-small with zero loss and automatic failover. It has no unclean election, which loses records by itself.
base = chaos-small
steps = switchover, rebuild-standby|restore-standby, fault, failover-isolated, rejoin, fault, failover-silent, rejoin, failover-lagging|failover-cut|failover-power-loss, rejoin, switchover
zero_loss = block
auto_failover = on
