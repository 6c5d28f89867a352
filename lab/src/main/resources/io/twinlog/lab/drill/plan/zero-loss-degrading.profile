# As zero-loss, with a writer that degrades if the line is cut for long enough. The report must then admit it.
base = zero-loss
zero_loss = degrade
auto_failover = on
