# A broker that cannot reach the other cluster

## The problem

Kafka notices a broker that has lost its own cluster, but not one that has lost only the other sites. If it was the driver,
recovery points, topic sync and switchovers stood still. Any such broker kept its partitions, which were then not mirrored, and
on the writer it lost its lease and refused their writes. All of it lasted until an operator stopped the broker.

## Options

Only the last two were built.

| Option | Verdict |
|---|---|
| Choose another driver | It needs an election of our own, and does nothing for the partitions or the lease. |
| Shut the broker down | It also serves unlinked topics, and a cut line would stop a whole region one broker at a time. |
| Relay the fetches too | A fellow would carry a second broker's traffic for as long as the fault lasts. |
| Relay the calls through a fellow that reaches the other cluster | Chosen. A lease counts from when it was asked for, so the way that it takes is of no concern. |
| Hand its partitions to in-sync replicas on such fellows | Chosen, after 9 s. |

A failed call is a poor sign of a cut line, since steps fail for many reasons. So each broker greets the other cluster once a second.
After 2.5 s of silence it asks one fellow a second to try. Only when one gets through does it ask them all, so a dead region costs
no square of calls and moves no leader.

At first the 9 s counted from the broker's own last answer alone. After any longer outage, a broker that reached the returning region a
moment after one fellow gave all its partitions away. So fellows must also have been getting through for 5 s.

A broker that can dial out but cannot be dialled is not noticed.

## An old writer whose successor dies at once

After a handover the old writer is `REJOINING`, which could never be promoted, because a first copy or a rejoin after a failover holds
no whole copy. The manual called this "the first second", but a rejoin takes many at scale. The only way out was to delete the link,
which closes the following listeners. Yet this cluster holds every record up to the final point.

`failover --vouch-peer-dead` now stores its order in `REJOINING`. The cluster ends its own generation, seals, and is promoted as
usual. It needs the operator's word, as any unarmed standby does. Three things followed from it:

- A standby that died before it heard of the handover comes back two generations behind. It holds only a prefix, so it rejoins by itself.
- Until it hears of that it believes that it is armed. A failover is now refused when the witness knows a later generation.
- A partition that is cut late was judged by whatever point was stored, which here is from two flips ago and would have dropped
  the cluster's own commits. Without a point of the generation that it followed, all earlier generations count as settled.
