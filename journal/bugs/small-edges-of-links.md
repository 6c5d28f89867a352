# Small edges of links and flips

IDs: K55, K84 (their items on links and flips)
State: no bug
Found by: a model testing release 0.3.0 by reading its code and journal

## Judgement

These were judged by reading.

| Item | Why it breaks no promise |
|---|---|
| `link alter` drops a topic that only a consumer without a group reads | The guard is promised for subscriptions. The topic stays on both clusters, and a following listener answers with an error |
| Kafka's elections can pass a band's end | It takes 2^20 elections of one partition in one generation. `status` warns at half, and the partition then refuses writes |
| A link has about 2,000 flips | That is the promise |
| A controller gains a socket in two flips | Each broker keeps at most 32 idle connections to it. That these are the ones was not shown |
| A retired controller blocked `link create` | Mended in 0.3.0; `GuardsIT` |
| A silent broker held a failover up twice | Mended in 0.3.0; `ScenarioTest.aSilentBrokerHoldsAFailoverUpOnlyOnce` |

The steps for removing Twinlog left the copies of deleted topics on disk for good, and now name them.
