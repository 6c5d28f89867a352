# For separate machines: run it with the steps 'drill load', 'drill flip' and 'drill check'.
base = kestrel-local
brokers = 48
controllers = 3
rate_mb_s = 2,000
records_per_s = 400,000
# A lost region needs half a minute to start again, and its rejoin must end before retention overtakes it.
retention_s = 90
away_s = 15
