# Metadata that may be old serves nobody

A cluster that has restarted as a whole may be a backup. The aim: it serves no linked name and no linked login until the peer, or a witness that has heard the peer, confirms its stamp.

## Where it stands

| Part | State |
|---|---|
| A writer that knows it is a backup | Serves nothing (`Restores`, `ClosedReads`, `CoordinatorGate`) |
| A backup from before the link | The node setting `link.id` |
| A standby's stored LEVEL | Does not outlive a whole restart (`Continuity`) |
| A writer that cannot know yet | Reasoned, not seen: its direct listeners may give old ends and offsets until a grantor answers |
| [A restored standby's permissions](bugs/restored-permissions.md) | Open |

## The writer

No new confirmation is needed. The standby's and the witness's grants name the stamp, and the cluster's own grants end when it restarts as a whole. So a broker can
treat the link's logs as in doubt from its start until its first lease. That asks nothing about controllers, and a lone writer, which has no stamp, opens on its lease alone.
The price: a writer that restarts out of reach of both grantors cannot be read until `continue-alone`.

That was written (`Unconfirmed`) and not merged. Its case, `restored_in_isolation.py`, passed once with it and **once without it**, so it shows nothing yet. My guess is that the sandbox's
restore looks like an old disk, whose logs are [in doubt](last-replica.md) already. It needs a snapshot of a cleanly stopped cluster that the broker cannot tell from its own disk.

## The standby (reasoned, not built)

- The witness keeps the standby's last stamp, and a restored one overwrites it. It must also keep each cluster's highest, and return it in `Standing`.
- A standby whose stamp is not below that is confirmed. One below it stays closed until it has copied the writer's permissions afresh: the stamp alone jumps at first contact.
- Brokers can pass "confirmed" to each other as `Continuity` does, so that a rolling restart asks nobody.
- Only requests for the link's names may be refused. Operators, the peer, unlinked topics and a link in the other direction must go on. A failover opens it, and should report the permissions' age.
- The witness's stamp is up to 1.5 s old, so a backup from the standby's last moments passes.
