# A failover after many elections on the writer, with 3,000 groups resuming. It counts their metadata requests.
base = kestrel-local
steps = elections, failover, rejoin
