# A kafkajs consumer commits nothing for about 45 s after a lossless failover

IDs: a form of 0.5.0 K116
State: open; the library does the same on stock Kafka
Found by: a model running the clients' test on a default link

## How it showed

`SynchronousClientsIT` failed in one of its first two runs: kafkajs had stored no commit 30 s after it read again. With ten such applications, each crashed once, out of retries on a dead address. Of the two whose logs were followed, both did so 32 s after the failover, and waited 11 and 15 s more.

## Cause

The library looks for its coordinator only when it joins. It finds the new leaders and reads on, but sends its commits to the dead one. After a lossy failover it cannot read on, so the asynchronous test never met this.

On stock Kafka, one broker of three was killed under nine such applications. The two whose coordinator it had been committed nothing from 20 to 35 s afterwards. The other seven did.

## Fix

None. It sends a live broker nothing about its group.

## Test

`SynchronousClientsIT.commitsAfterAFailoverAreStored` counts as skipped for kafkajs when it happens. Every other library, and the asynchronous test, must still pass.
