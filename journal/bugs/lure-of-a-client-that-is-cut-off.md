# A producer that is cut off from the standby alone could be lured into a stall

State: fixed before any release
Found by: a model that had not written the calling of clients, by reading; not staged on processes

## Cause

When only the clients' way to the standby drops packets, the keeper gives a socket up after 20 s, and had its client lured again at once.
The producer then asks for its true leader on its least loaded socket. That can be a dead one to the standby, and the lured partition waits for that request's timeout.

## Fix

A client whose socket stopped greeting is not lured for 40 s. By then the socket that carried its pushes has timed out.
Left: a second, idle socket to the standby, which a producer can have for nine minutes after its start.

## Test

`SeatsTest#aClientThatIsCutOffFromThisClusterIsNotLuredUntilItsRequestsHereHaveTimedOut`.
