# An abort that recovery forgets

## Problem

A `chaos-small` drill on 0.2.1 (seed 65950119) ended with a committed value at offset 472 on one replica of six. Its segments were not kept, only the
brokers' log lines. For the replica that differed, those show:

1. It cleaned up to offset 489, and the newest timestamp of that range went down. Nothing there could have replaced the last records, so they were aborted, by a marker beyond 489.
2. It was killed, and recovered every segment from 0.
3. An unclean election discarded all from 489. Its peer, which had cleaned to 498, started again from nothing. This one only truncated.

A replica was meant to start again if it drops an abort whose records it has compacted, and asked Kafka's index of aborts. But recovery
rebuilds that index from the batches, and with the aborted ones gone the marker ends no transaction. If the new leader's history then commits the
transaction, this replica lacks its records, such as the tombstone for the key at 472.

`LostAbortTest` stages this on a real log, and shows the index knowing the abort before recovery and not after. That it is what the drill met is
inferred: it fits every line, but the records are gone.

## Options

| Option | |
|---|---|
| Start again whenever an abort marker is dropped | Would empty replicas at most elections of a transactional topic |
| Count the high watermark as the cleaning's reach | The same, for any unclean election |
| **Store the end of the last abort marker that a cleaning relies on, as its reach** | Chosen. The file exists already, and is written before the cleaning |

The first guess was a missed check for a marker in the active segment. 0.2.1 had that check. The flush that 0.3.0 added before a cleaning does not
help either: the recovery point reaches its file only once a minute.
