# As chaos-zero-loss, with a writer that degrades.
base = chaos-zero-loss
zero_loss = degrade
