# A second reader of the fixes of 0.5.1's losses

A model that wrote none of [these fixes](losses-of-0.5.1.md) read their diffs, and tried some on real processes. Each trial ran once, on a busy machine.

## Found

| Bug | State |
|---|---|
| [An unknown ID while a coordinator settles](bugs/unknown-id-while-settling.md) | Forced, and fixed |
| [A kept transaction on a cluster without shadows](bugs/kept-without-shadows.md) | Forced, and fixed |
| [A second rotation is not refused](bugs/all-on-the-cluster.md#left) | Seen; a known issue already |
| [A race in a test](changed-tests-0.6.0.md) | Found by reading, and mended |

## Tried, with three brokers a side

| Fix | Trial | Result |
|---|---|---|
| The standby goes first | An application's rotation; an administrator's rotation, deletion and revocation, the last two only with opposite links | Each refusal took 0.1 s, and its advice worked |
| | The standby's driver just killed, and then all of it | The writer went ahead, after 10.3 s and 0.3 s |
| A new producer ID | The writer loses power, and the operator accepts its logs. Java 4 and 3.9 each have an idle zombie, one with an open transaction, and a bystander | No zombie committed, and successors and bystanders did. Two of the four IDs were renewed by the fix; the others' entries were not looked at |
| A deletion noted ahead | Three loops of deletions, while two leaders are killed in turn; then four switchovers | Each start lay between the last acknowledged and the last asked, and no flip moved it |
| The relayed first batch | 219 new librdkafka producers of six batches each, through four switchovers | All in order and once; the slowest took 2.6 s. No stall was forced |
| The waking | Eight producers that commit 2.4 to 3.1 s after their offsets, through a broker's restart | No call failed. The error callback named only the stopped broker |

## Lesser points

- After a renewal a zombie of Java 4 dies of `InvalidPidMappingException`, and not of `ProducerFencedException`. Seen.
- A renewal gives epoch 0, where [Flink stops looking](bugs/leads-on-producers-and-listeners.md) for open transactions. That can now follow a coordinator's unclean election too. Read.
- A transaction that ends between `ReturningProducers#startsAfterLoss` and Kafka's own look lets one new instance start without a renewal. Read.
- A standby that takes over 5 s to answer counts as away, so the writer withdraws a password without it. Read.
- `TimedOutStarts#tend` ends its round even if the note could not be stored, as when the link's state has just changed. That deletion is then not noted ahead until the next round. Read.

## Not done

- [Notes that can never be satisfied](bugs/emptied-log-never-settles.md): only a search of the code for tests of an empty log. Nothing was run.
- Opposite links with a change only on the cluster that goes first, and three clusters in a ring.
- Readers of followers during a deletion, and a renewal under unclean elections of single partitions.
- `logs/slow_standby_broker` and `CalledClientsIT` were not repeated under load.
