# A take-back or an automatic failover stopped a writer that had a lease

IDs: flips-5, K48, bflips-1, bflips-2
State: fixed
Found by: a model testing flips and the one writer

## How it showed

A switchover's new writer paused until the timeout. The old writer took the link back, the new one opened 0.4 s later on a lease from its promotion,
and 270 of 4,805 acknowledged records were dropped. No line was cut. An automatic failover could likewise depose a writer that had just returned.

## Cause

Both looked at the grantors and sealed a round trip later. The take-back also took 1.5 s without a renewal to mean that nothing had opened, though the
last lease ran for 4 s.

## Fix

A switchover's new writer asks for no lease until it has opened, and a take-back is only for a generation that never had one. Both kinds of seal go
through `Hold`: the standby stores that it grants nothing, looks again, and the witness seals only if its count of grants is still that of the look.

The first design held at the witness too. A standby that died then would have stopped the writer for good. A hold that expires does not help, since
the standby's own seal cannot be made to fail once it has. So the witness's conditional seal decides, and the standby does not introduce itself to a
restarted witness while it holds.

The first fix went by the witness's version as it was once heard. When a witness went back to 0.3.0, the standby held and let go nine times a second and never failed over.
The witness's own answer now shows whether it can seal.

A seal had no deadline at first. A witness that froze with one unread, and woke after the standby had let go, deposed a healthy writer. A seal now expires after 3 s on the
witness's clock, and the standby holds that long.

## Test

`UnattendedTest` wakes the writer at each moment around the decision. The simulation's `UNORDERED_SEAL_STOPS_NO_WRITER` fails if the standby grants
while it holds, or if the witness seals anyway. The script that first showed the loss lost nothing in five switchovers.

## Cost

A switchover's pause grows by a round trip to a grantor, and an automatic failover by two and a commit. A new writer that had any lease is no longer
taken back without an operator, nor is any while a node runs 0.3.0. If the witness seals and both its answers are lost, the standby lets go, and a
writer that has just returned is deposed with nobody promoted. An automatic failover then goes on when the
witness answers. After a take-back it shows as `stalemate`, and nothing is lost.
