# An unclean election on the writer while all 12,000 partitions are being mirrored.
base = kestrel-local
steps = unclean-election
