# Automatic failover, and taking a link back

## When to decide

An outage lasted until a person acted. The first design had the standby wait for a quiet time T of its own choosing, seal, and then wait out the rest of the lease,
so that the cut could hide behind it. But a seal cannot be undone, and with T below the lease it deposes a writer that had only paused.

So there is no T. Each grantor reports when its last lease ends, and the standby decides when both say that it has. The writer has then stopped by itself, whatever
the two clusters' settings say. Once the writer has missed three renewals, the standby times its next question to arrive at that end, which takes the 500 ms
heartbeat out of the outage. In the simulation the new writer takes its first write within 450 ms of the lease.

The controller used to count every read as a grant, and the standby's own topic sync reads four times a second. That only lengthened a wait before, but would now
have made every writer look alive. Reads now name the lease that they decide.

## The bound

The loss is counted until the last lease ended, not until the last renewal: an isolated writer goes on that long. The price is that a bound below one lease can never
be met, since a dead region looks the same. Counting until the last renewal, and asking only the standby's own grants, are weakened rules that the simulation catches.

The simulation also showed a driver that was paused for 6 s between the grantors' answers and its commit. That commit lost its compare-and-set by luck. Answers older
than 1.5 s are now asked for again. A writer that returns in the last round trip is still deposed; closing that needs a hold at the witness, and was not built.

## The lease as a setting

| Option | Verdict |
|---|---|
| Both clusters agree on the length, and change it while disarmed | Cannot be changed behind a cut line, and a restored standby has an old value. |
| Each request names its length, with no upper limit | A grantor that restarts does not know what to wait out. |
| The same, and 4 s is the longest | Chosen. Whoever has forgotten, and release 0.2.1, assume 4 s. Waiting out the standby's own setting instead gives two writers. |

## Taking back

A switchover now stays armed, so the old writer can fail over at once, and the timeout can do that by itself. It keeps open transactions only if neither grantor
ever gave the new generation a lease, which is checked after both seals. The rejoin waits for such a lease before it ends the old transactions.

A new writer whose controller froze went on renewing from its brokers, and looked alive for good. They now stop after 1.5 s in a switchover that has not opened.

Staying armed costs the new writer one round trip for its first lease. It runs beside the cut and the settling. Asking earlier, and having the old writer answer at the
handover, would hide it wholly, but then every handover would come with a lease and no take-back could keep its transactions.

## The one-message handover was not built

It [was, later](one-message-handover.md).

It would let the standby seal as soon as it holds the final point, and take two of the pause's five one-way trips away. On paper it broke one thing that the present
order gives for nothing. Today a handover proves that the standby has stored the fence's term, so a standby that still sees its writer open can rule a handover out, and
may grant its own leases after a failover. With one message the old writer could be taking the link back while a standby that never heard of the fence fails over, and both
would grant themselves leases. The standby would have to store its request before sending it, and a timeout could no longer reopen the writer without the witness or the standby.

What was done instead: the fenced writer sends a digest of its catalog, which saves the standby's call back for it (two trips), and the coordinators settle on the final point
while the leaders cut.

## Measured

`bench/Outages.java`: one producer, 2 x 3 brokers, 60 ms, an idle machine with 32 cores, three runs of each commit in turn. Times are in ms. The later commit has other work
on the switchover too, so these are not the gains of single changes. What a 2 s lease costs a healthy writer under load was not measured.

| | eb40e25 | a8e8ac7 |
|---|---|---|
| Write gap when the region is killed, 4 s lease | 3,995 to 4,326, with the command given at the moment of death | 4,137, 4,304, 4,268, with no command |
| The same, 2 s lease | | 2,365, 2,278, 2,347 |
| Write gap of the first switchover | 402, 425, 374 | 287, 275, 276 |
| Of the next three | 240 to 389 | 198 to 228 |
| `rejoin` given at once after a switchover, with its start | 4,014 to 4,068 | 705 to 913 |
