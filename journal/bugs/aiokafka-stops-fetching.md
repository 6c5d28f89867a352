# An aiokafka member stops fetching for good after a lossy failover

State: open, in the client
Found by: `groups/members_without_epochs.py`, once, in one member of eight

## How it showed

The member joined its group again 50 ms after the opening, and stayed in it. But it read and committed nothing for two minutes, and logged no error.

## Cause

After a failed fetch, aiokafka 0.10 pauses for 100 ms. If it loses its partitions in that pause, the cancellation also ends the task that sends all fetches. A lossy failover makes members join again while they may still be dialling the dead broker.
Its makers' [issue 983](https://github.com/aio-libs/aiokafka/issues/983) reports that ended task, on a cluster without Twinlog.

The failed run took no dump of the client, so this is inferred from its signs. A fetcher with a stand-in for the network, and no broker, ended so at once when it was given new partitions in that pause. With the mend below it went on.

## The test

The two cases of members without epochs are about where those resume, so their program now ends only that one fetch. Their checks and limits are unchanged. The tests of running clients still use the library as it is, and could meet this.
conda-forge has no later release to try.

A second model found the case as strict. It named one fault of ours that would look the same: answering that group's `OffsetFetch` with "loading" for ever. That was not traced, and would still fail the case.
