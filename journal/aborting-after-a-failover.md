# An abort that works in every library, and no commit confirmed on a guess

## The problem

After a failover each transactional producer must abort once. 0.2.1 made it take a new producer ID by refusing requests with
`UNKNOWN_PRODUCER_ID`, which had been chosen on Java 3.9, Java 4.4 and librdkafka, under a loop that aborts on anything.

| Library | What it did with that |
|---|---|
| Java 2.8 to 3.9 | Throws a subclass of `OutOfOrderSequenceException`, which the javadoc's loop takes as fatal |
| Sarama | Takes a new ID only after its abort has succeeded, and the abort was refused |
| kafkajs, aiokafka | Never take a new ID |

## The rule

Adding partitions succeeds without effect, writes and commits fail, and the abort succeeds. Whoever then asks for an ID gets a new one. Whoever
begins again without asking gets its old one back. No library is recognised by name but Java's, which is made to ask: with
`INVALID_PRODUCER_ID_MAPPING` before 4.0, where that is abortable, and as before from 4.0 on, where it is fatal.

Going on under the old identity took three more changes:

- The cut's abort markers keep the producer's epoch. They used to raise it, to fence the rest of the transaction, but the coordinator's
  verification does that already, and `check` fails without it.
- A transaction's first batch in a partition may have any sequence number, if the producer's last batch there is from an earlier generation. The failover may have lost
  batches, and kafkajs gives a failed batch's numbers to the next.
- For the same reason a batch that the cut aborted is never taken for a new one's first copy. That record would have been acknowledged, committed and absent.

Giving every producer its old identity back would spare Java 3.x its second abort. But the lost records may hold later epochs of that ID, which the new writer
would issue again. So it is the fallback, and the next start of such an ID gets a new one.

## The commit that cannot be judged

[Under one epoch](transactional-ids.md#version-1-commits-cannot-always-be-judged), a repeat of a commit that survived looks like the commit of a transaction that was lost. 0.2.1
confirmed it and left a note in the history. A librdkafka producer that rested before its last transaction showed the result: a commit first sent after the failover
succeeded, and its record was absent.

| Answer | Wrong when | Cost |
|---|---|---|
| Committed | The transaction was lost, which is the likelier case | A payment that is confirmed and absent |
| Abortable | The first answer was lost | A payment that is sent twice |
| No answer | Never | The documented loops repeat a commit for ever |
| Fenced | Never: stock Kafka also fences the repeat of a commit that went through | The application makes a new producer. Chosen |

## A zombie after a long outage

An entry kept the time of its last use as the shadow showed it. After an outage longer than `transactional.id.expiration.ms`, the new writer expired it at once, and
took whoever came first for a producer born in the lost records. A failover now renews the time of entries that are over half that old. Recent ones keep it, since the
rejoin judges a doubtful commit by it.

## Left as it is

If a new instance's start is itself lost, the instance that it fenced is the live one as far as the new writer can know. Only holding the answer to each start until the standby has it
would prevent that, and no producer could then start while the standby is away.

## Three libraries that seemed to need more

The first run of all libraries together failed for kafkajs, kafka-python and aiokafka. The same applications were then run on three stock brokers with no agent, killing one broker and later another.

| Seen at a flip | On stock Kafka | Cause, read in the library |
|---|---|---|
| aiokafka waited 190 s after a failover, until the old region was back | Two of three producers stood still while their coordinator was dead | It forgets a coordinator only on an error code, never on a failed connection |
| kafka-python's transaction never ended after a switchover with equal node IDs. Six more tries did not repeat it | Two of three stood still for good | A connection that fails just before a request drops the request |
| A kafkajs consumer read 16 to 26 records again at a switchover | None after a death, but two of six once the preferred leaders were elected | It joins anew when its coordinator changes |
| A kafka-python consumer read six records again at one switchover | Two of six read one to three again after a death | Not looked for |
| kafkajs stored a record twice, also as an idempotent producer | Two of six did | A send fails at its first broker's error, and the retry numbers the parts that were still on their way anew |
| A kafkajs commit failed in a switchover's pause | One of six failed when the preferred leaders were elected | It tries EndTxn once |

So their applications got a deadline and a new producer, and kafkajs writes one partition at a time. The test allows kafkajs and kafka-python one unknown outcome at a switchover, and no abort.

One failure was Twinlog's. aiokafka's new producer could not start while the old region was dead, in two runs of three. I first blamed the deadline. But the writer lists one dead broker as a last
resort, and aiokafka's start picks one broker, much the same throughout a process, and gives up if it is dead. It asks with Metadata version 0, so the writer's answer to that version now lists only its own brokers.

Reading kafka-python also showed a mistake. Every library but Java's had been given `UNKNOWN_PRODUCER_ID` for a write, to make it ask for a new ID. kafka-python drops that batch and goes on to
commit. Only librdkafka gets it now.

## Connect's config topic

Connect's leader is an idle transactional producer, so its first write after a failover must fail. In a run on 4.4.0 that write was a request to restart a connector, and three later changes all failed for lack of write
privileges. No error would help, since only success avoids that path, and success is what cannot be known to be safe. The manual gives the remedy; restarting the worker was not itself tried.
