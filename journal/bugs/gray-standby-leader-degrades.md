# A standby broker that has half of its processor still degrades the link

State: fixed on one machine; not run again at 2 x 48
Found by: a model running [a drill on 2 x 48](../full-size-0.6.md)

On ad4cfd36 at 2 GB/s, with no fault, one copy stood still for 10 s on a broker whose host took 50 to 56% of its time. The writer had heard that broker 26 ms before. The link was not level for 46 s.
The broker took in about 72 MB/s, where its share was 126. Nothing moved leaders off such a broker, or took it out of the in-sync replicas.

That broker also replaced a "silent" connection 118 times in the run, three times in those 10 s. Whether that starved the one copy, while its others moved, is not known.
In all, spares replaced 1,344 connections, 705 of them in the two minutes of the rejoin's catch-up.

## Fix

The link [goes round such a broker](../round-a-gray-broker.md). `logs/slow_standby_broker.py` and `BypassRuleTest` test that.
