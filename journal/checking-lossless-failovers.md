# The drill's check of a lossless failover (P7)

## The problem

Every rule of the drill excused what a failover takes back: records past the cut, the last 5 s of commits, one dismissal for each member,
one fenced producer for each doubtful commit. A failover that calls itself lossless and is not would have passed. 0.4.0's check looked only at
records and transactions, and so passed a release that dismissed members, fenced producers and lost offsets under `lossless: true`.

## What was built

Each excuse now belongs to a *lossy* failover. A flip is lossless if its report says so. The rules:

| Rule | It fails if |
|---|---|
| `lossless-record-kept` | An acknowledged record is gone, also one of an open transaction. The direct producers write with `acks=1` |
| `lossless-read-kept` | A reader was given a record that is gone, or as committed one that is aborted. The deposed writer's direct listeners get no allowance, though 0.4.0 gave one |
| `lossless-offset-kept` | A coordinator shows a commit older than one that it had acknowledged or shown |
| `lossless-commit-kept` | A transaction that its producer saw commit is not visible |
| `lossless-place-kept` | A running member reads a record twice. The allowances for what Kafka's own client does when it loses its brokers stay |
| `lossless-producer-kept` | A producer gets a fatal error, or a transaction fails that began after the failover |
| `lossless-nothing-lost` | `lost` names a record or is incomplete, or the replay writes one |
| `loss-needs-consent` | A synchronous link failed over without `--accept-loss`, and not losslessly |
| `failover-lossless` | A synchronous drill has a failover of a healthy link, but none that was lossless at its first order |

`no-reread-below-commit` no longer lets a lossless failover undo a commit.

## Options

- **Offsets from the groups' own commits.** They show a loss only when a group resumes, and the next commit covers it up. They also go back
  by themselves. So a client of its own commits a counter, as the metadata of offset 0, to eight partitions in turn. It reads before each commit, and gives
  a commit up before a lease can end. A second client only reads, and so can be shown a commit whose answer is still held.
- **Requiring each plain kill to be lossless.** Not taken: a busy machine may rightly degrade the link just before. The drill waits for
  `zero-loss` before each step, and requires one lossless failover in the run.
- **Telling a refusal from a fault by its text.** Not taken. Any failed first order is followed by one with `--accept-loss`, and is kept in `reports/`.
- **Running the new clients on asynchronous links too.** Not taken: Kafka itself loses `acks=1` writes when a broker crashes.

## Shown failing

`LosslessCheckTest` plants a violation of each rule, and requires that the same story is allowed once the failover is called lossy.

The profile key `assume_lossless` holds an asynchronous failover to P7. On e4fb916a, seed 1, 2 x 3 brokers 60 ms apart, 500 records a second, with librdkafka and
`steps = failover-isolated, rejoin`, every rule on answers failed:

| Rule | Times |
|---|---|
| `lossless-record-kept` | 8,551, the same as the report's count of acknowledged records lost |
| `lossless-read-kept` | 33,229 |
| `lossless-offset-kept` | 48 |
| `no-reread-below-commit` | 179 |
| `lossless-commit-kept` | 299 |
| `lossless-place-kept` | 132 |
| `lossless-producer-kept` | 12 |
| `lossless-nothing-lost` | 25,449 |

## Not checked by the drill

Changes of topics, settings and permissions; producers' starts and zombies; joins; share groups.
