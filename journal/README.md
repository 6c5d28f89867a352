# The journal

Each entry records one design decision: the problem, the options with their numbers, the wrong guesses, and the choice. An entry tells of the time when it was written,
and [the manual](../docs/README.md) tells of the product today. One about code that the product lacks says so in its title.

[The state of 0.6.0](state-of-0.6.0.md) lists what is done and what is left, and follows those of [0.5.1](state-of-0.5.1.md) and [0.5.0](state-of-0.5.md). [bugs/](bugs) has a file for each bug, whose `State:` line says whether it is open.

These are the entries to read first. Each links to its neighbours.

| Subject | Entries |
|---|---|
| Foundations | [agent-on-stock-kafka](agent-on-stock-kafka.md), [state-in-the-metadata-log](state-in-the-metadata-log.md), [driver-on-a-broker](driver-on-a-broker.md), [assumptions-about-kafka](assumptions-about-kafka.md), [protocol-version](protocol-version.md) |
| One writer | [endings](endings.md), [prepared-switchover](prepared-switchover.md), [lease](lease.md), [pinning-the-witness](pinning-the-witness.md), [automatic-failover](automatic-failover.md), [disarming](disarming.md) |
| Mirroring | [aligning-logs](aligning-logs.md), [epoch-bands](epoch-bands.md), [the-writer-paces](the-writer-paces.md), [backlogs](backlogs.md), [push](push.md), [compaction-after-an-outage](compaction-after-an-outage.md) |
| Synchronous links | [bounded-watermark](bounded-watermark.md), [protection-states](protection-states.md), [holding-coordinators](holding-coordinators.md), [lossless-promotion](lossless-promotion.md), [slow-or-lost](slow-or-lost.md), [only-a-lost-standby-degrades](only-a-lost-standby-degrades.md), [level-by-ends](level-by-ends.md), [no-point-on-a-level-link](no-point-on-a-level-link.md), [a-commit-in-two-round-trips](a-commit-in-two-round-trips.md), [returning-at-full-size](returning-at-full-size.md), [pushing-back](pushing-back.md), [hot-logs-and-slow-followers](hot-logs-and-slow-followers.md), [rate-of-a-rejoin](rate-of-a-rejoin.md), [only-a-named-cause-degrades](only-a-named-cause-degrades.md), [breaking-the-order](breaking-the-order.md) |
| Transactions | [recovery-point](recovery-point.md), [points-without-a-hold](points-without-a-hold.md), [crossing-transactions](crossing-transactions.md), [aborting-after-a-failover](aborting-after-a-failover.md), [kept-transactions](kept-transactions.md) |
| Groups and clients | [shadow-topics](shadow-topics.md), [group-clamps](group-clamps.md), [dismissing-members](dismissing-members.md), [moving-clients](moving-clients.md), [assumptions-about-clients](assumptions-about-clients.md), [calling-clients-out-of-a-silent-region](calling-clients-out-of-a-silent-region.md) |
| Topics and permissions | [topics-enter-and-leave](topics-enter-and-leave.md), [deleted-topics](deleted-topics.md), [permissions](permissions.md), [link-guards](link-guards.md) |
| Lost data | [last-replica](last-replica.md), [durable-cuts](durable-cuts.md), [regions-that-forget](regions-that-forget.md), [restored-writers](restored-writers.md), [complete-only-on-proof](complete-only-on-proof.md), [quarantine-replay](quarantine-replay.md) |
| Further features | [rehearsals](rehearsals.md), [migration](migration.md), [links-in-a-file](links-in-a-file.md), [one-listener-for-several-links](one-listener-for-several-links.md), [metrics-and-webhook](metrics-and-webhook.md), [finding-the-slow-machine](finding-the-slow-machine.md), [moving-names](moving-names.md), [moving-an-application](moving-an-application.md), [breaking-moves](breaking-moves.md) |
| Speed | [a-silent-dozen](a-silent-dozen.md), [tails-on-a-dozen](tails-on-a-dozen.md), [full-size-0.6](full-size-0.6.md), [protected-at-full-load](protected-at-full-load.md), [last-clients-of-a-flip](last-clients-of-a-flip.md), [tails-of-a-flip](tails-of-a-flip.md), [wider-links](wider-links.md), [breaking-the-tails](breaking-the-tails.md), [full-size-0.5.1](full-size-0.5.1.md), [rate-targets](rate-targets.md), [rounds-of-a-flip](rounds-of-a-flip.md), [turning-round](turning-round.md), [cost-of-a-synchronous-link](cost-of-a-synchronous-link.md), [rate-on-separate-machines](rate-on-separate-machines.md), [beside-mirrormaker](beside-mirrormaker.md), [ten-minutes-at-full-size](ten-minutes-at-full-size.md) |
| Checking | [checker](checker.md), [faults](faults.md), [log-simulation](log-simulation.md), [independent-check-0.5](independent-check-0.5.md), [rehearsed-check-0.6.0](rehearsed-check-0.6.0.md), [finding-races](finding-races.md), [failures-from-the-field](failures-from-the-field.md) |
| The shelved 0.4.0 | [receipts](receipts.md), [one-message-handover](one-message-handover.md), [zero-loss-beside-stretched-kafka](zero-loss-beside-stretched-kafka.md) |
| Tiered topics | [tiered-topics](tiered-topics.md), which is off; [tiered-storage](tiered-storage.md), the attempt that was taken out |
