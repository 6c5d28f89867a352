# Leads on producers and listeners

IDs: K55 (its items on producers), and leads on `closeIfRetired` and `Directions`
State: no bug
Found by: a model reading release 0.3.0, and one that staged the first two

## Judgement

| Lead | What was seen | Why it breaks no promise |
|---|---|---|
| Flink's probing takes epoch 0 for an ID that was never used, and stops | With single requests: after another link's switchover an idle ID got a new producer ID and epoch 0. The next ID's open transaction ended when that ID started again. Flink was not run | Nothing is lost or shown twice. Readers wait until Flink's next checkpoint, or after a scale-down until the transaction's timeout |
| `Directions` asks whether the link's pattern matches a group, and not whether the link has it | Both clusters' listeners refused another link's group within 0.1 s | The standby only leaves the answer to the writer, whose links may differ |
| A coordinator that has restarted holds back a commit of offsets alone, or a repeated one, while another link has no lease | By reading | The error is retriable, and the commit may be that link's |
| `POLICY_VIOLATION` is fatal in Java, and librdkafka retries it at its start | By reading | The manual says both, and the request is one that must be refused |
