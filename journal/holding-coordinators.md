# Holding what coordinators say

## The problem

On a synchronous link no client may be told what the standby lacks. For a topic, the receipt bounds the high watermark. The two coordinator logs are different: they hold every link's groups and IDs and unlinked ones too, and
coordinators write to them unasked. The same logs must also give the link no answer while they may have lost their tail (`agent.broker.Doubts`).

## Options

| Option | Result |
|---|---|
| Bound the watermark of `__consumer_offsets`, as a first spike did | An isolated writer froze unlinked groups (seen in the spike). Lifting the bound then lets a new coordinator show commits that never crossed, so a check of each answer is needed anyway |
| Bound `__transaction_state` too | 671 ms for a transaction at 60 ms, against 490 with a gate (the spike, one run each, on a loaded machine) |
| Wait for the recovery point, as the shelved 0.4.0 did | 200 ms, but one driver and one controller lie in every answer's path, and starts, joins and reads were not held |
| **Bound neither, and judge each answer as it leaves** | Chosen. Unlinked names never wait, a load needs no rule of its own, and a promotion in the other direction is not held |
| The same, without holding a leader's adding of partitions | 248 ms in the spike. Not built: a coordinator could then lack part of an open transaction, which `lossless-promotion.md` relies on |

## What was built

`Statements` finds what an answer says, of which log, for which links. `CoordinatorGate` holds it until that log's receipt has reached where the log stood when the answer was ready. For the offsets log that is the local high
watermark, and for the transaction log its end, since Kafka 4.3 and 4.4 load that log to the end. `Markers` waits in the same way, and a marker in the offsets log is confirmed only once it has crossed.
So records cross before their decision, the decision before its markers, and the markers before the completion.

- An answer that cannot leave becomes `COORDINATOR_LOAD_IN_PROGRESS` after 5 s. To the client that is a lost answer, which every protocol here allows for.
- Answers that ask for a retry, a classic heartbeat's success and a verification's success are not held. They tell nothing new.
- Where a request may carry a bystander's part, the link's part is withdrawn after 1 s. The wait for the receipt goes on, since only a wait starts the clock of a late log.
- A transactional ID belongs to no link. Its listener, its topics or its last admitted transaction decide. Where none does, a start waits 1 s for every link and is then answered. Its first linked write waits for all of the log anyway.
- A list of groups or transactions also says what is absent, so it waits for every log that its broker leads.
- A retry for a transactional ID waits only for where the log ended when its entry was first seen as it is (`EntryEnds`). At first each waited for the present end, which other producers keep moving. By reading, no transaction could then begin
  while receipts took longer than an answer may wait. Only a unit test shows the cure.
- At first the wait for a receipt ended with its answer, after 5 s. By reading, a link with a longer `--degrade-after` and only coordinators' traffic then started its clock again each time, and need never have degraded.

## Left

- Share groups' offsets are not held. They live in a log that does not cross.
- On a direct listener of a link of some groups or topics, a list can show what has not crossed once it has waited 1 s.
- On a link of some topics, a bystander whose transaction was open while its group's coordinator moved counts as the link's until that transaction ends.
- With `--degrade-after never`, a receipt that always takes over 5 s lets no producer start and no offset be committed, since each retry writes a new record. Holding those answers longer would also hold the clients of an isolated writer.
- While a log is in doubt, Kafka's timers still expel members and decide aborts in it. No answer or marker rests on that.
- `CoordinatorSimulationTest` has the order of records, and fails without any one of eight waits; without the one for a leader's adding, a transaction is left open. It has no elections, loads or degrading, and its promotion is a model. The faster form needs those first.
