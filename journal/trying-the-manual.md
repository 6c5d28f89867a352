# A rehearsal and a maintenance from the manual alone

A model that had written neither feature, and read neither's code or tests, followed [Recovery tests](../docs/recovery-tests.md#a-rehearsal) and [Maintenance](../docs/maintenance.md#taking-the-standby-down).
It used 18afe9d3, a secured sandbox with one broker a side, and Java's clients. Each was done once.

| Step | Result |
|---|---|
| `rehearsal start` and `serve` | The clone served 18 s after the start, on an overloaded machine. The application's usual login worked |
| The same transactional ID and group, on the clone and in production | On each, the group went on from its commit, and saw only that side's new records |
| `rehearsal report` and `discard` | The report named the topic and the group, with the right offsets. The folder was gone, and `verify` found the logs equal |
| `link disarm`; the standby and the witness stopped, together for about 20 s; `link arm` | All 1,025 writes were acknowledged, each within a second, and took one offset each. A switchover was refused meanwhile. The first `check` afterwards said `zero-loss` |

No step failed. The reader had to guess or think twice about these:

- The sandbox's page named the operator's login, but not the applications'.
- The commands print only the clone's following listener, although the manual speaks of each listener.
- The report's "offsets written" counts markers, so three records showed as four.
- `check` spoke of five nodes, where there were three processes. It seems to count a combined node twice.
