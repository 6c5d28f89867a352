# A transactional producer hangs for good after it is rung

State: fixed before any release
Found by: a model running drills of another feature, soon after calling clients became the default

## How it showed

In two drills with a killed writer, three transactional producers of both versions stayed in `commitTransaction` for over 90 s. Their transactions had ended, and their senders waited for a request that was no longer in flight.
Runs with a silent writer had not shown it.

## Cause

In Java 4.4's `NetworkClient`, a ring closes every listed socket in the middle of the loop over one poll's answers. A later answer in that loop, from a listed broker, has then lost its request,
and `completeNext` throws. The callbacks that the poll had gathered are dropped, among them those of the cancelled requests.
A stand-in that sent a ring and an answer together lost the callback in 11 of 20 tries, with `There are no in-flight requests for node 1`. The drills had no client logs.

After a kill, clients wait at the standby. It answered them as it opened, and rang in the same moment.

## Fix

A bell rings only at a greeting whose correlation ID shows no other request for 5 s. No broker keeps a request on a listed socket that long. A client that has this cluster's metadata is let go without a ring.
Telemetry would hide that silence, so from a failover's order the standby tells its clients to push nothing for 20 s.

A silent region's producers are back about 2 s later for it. One that is still filling its dead sockets is rung only when it stops, and not at all after 20 s.

Left: a request that a client sends to a live broker in the 50 ms and one round trip before its ring, after 5 s without any, and whose answer comes in the same poll.

## Test

`SeatsTest#nobodyIsRungWhileOneOfItsRequestsMayBeWaitingAtALiveBroker`. The race has no test on processes.
