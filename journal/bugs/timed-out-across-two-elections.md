# A drill's transactions time out across its two unclean elections

IDs: drill-3
State: open; traced to Kafka's timeout, and Twinlog's share of the wait is not settled
Found by: a model's secured `chaos-small` drill with seed 8004, on 7c1f059c and on 157b4def

## How it showed

Transactional producers were fenced: one in the first run, and five in the second. No promise about records or commits broke. Both runs shared the machine, at a load of about 150.

## Cause

The coordinators aborted them at their timeout of 60 s. In the second run the drill's two elections stopped the writer for 62 s, but for 8 s in between, and restarting brokers and loading coordinators took nearly all of that.

Twinlog added to the wait before those 8 s: the link degraded 2 s after the replicas were back, and lost markers were written again 2 s later. Whether the five would have ended without that is not known.

## Fix

None, so no cost. The drill's timing and its check are as they were.

## Test

That drill. It has not run with that seed on an idle machine, and no expected failure can require a machine's load.
