package io.twinlog.agent.groups;

import io.twinlog.agent.broker.Health;
import io.twinlog.agent.groups.standby.Following;
import io.twinlog.core.link.Link;
import io.twinlog.core.report.Problem;
import io.twinlog.core.report.SyncHealth;
import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** What a broker tells status and check about a link's groups. */
final class GroupHealth {
    private static final int MAX_NAMED = 10;

    private GroupHealth() {}

    static void report(Link link, Collection<Keeper> keepers, Health.Report report) {
        if (link.phase().writerSide()) {
            reportHeld(keepers, report);
            reportRefused(keepers, report);
        } else if (link.phase().mirrors() && !keepers.isEmpty()) {
            reportCopies(keepers, report);
            reportTaken(keepers, report);
        }
    }

    static Set<String> taken(Collection<Keeper> keepers) {
        Set<String> taken = new TreeSet<>();
        for (Keeper keeper : keepers) {
            Following following = keeper.following();
            if (following != null) {
                taken.addAll(following.taken());
            }
        }
        return taken;
    }

    private static void reportTaken(Collection<Keeper> keepers, Health.Report report) {
        Set<String> taken = taken(keepers);
        if (!taken.isEmpty()) {
            report.problems()
                    .add(new Problem(
                            Problem.GROUP_NAME_TAKEN,
                            true,
                            "A flip would lose the offsets of these groups, since share groups of unlinked topics have their names on the standby: "
                                    + named(taken) + ".",
                            "Stop and delete those share groups, or exclude these groups from the link."));
        }
    }

    private static void reportHeld(Collection<Keeper> keepers, Health.Report report) {
        Set<String> held = new TreeSet<>();
        keepers.forEach(keeper -> held.addAll(keeper.heldPipelines()));
        if (!held.isEmpty()) {
            report.problems()
                    .add(
                            new Problem(
                                    "group_behind_results",
                                    false,
                                    "After a failover, the offsets of these groups may not match their results, so they wait: "
                                            + named(held) + ".",
                                    "Set each one's offsets with kafka-consumer-groups.sh, just past the last input that has a result."));
        }
    }

    private static void reportRefused(Collection<Keeper> keepers, Health.Report report) {
        Set<String> refused = new TreeSet<>();
        keepers.forEach(keeper -> refused.addAll(keeper.refusedGroups()));
        if (!refused.isEmpty()) {
            report.problems()
                    .add(new Problem(
                            "group_commits_refused",
                            false,
                            "Consumers of these groups have kept their positions through a lossy failover, so their commits are refused: "
                                    + named(refused) + ".",
                            "Restart them from their committed offsets."));
        }
    }

    private static void reportCopies(Collection<Keeper> keepers, Health.Report report) {
        Set<String> live = new TreeSet<>();
        Set<String> unplaced = new TreeSet<>();
        Long oldestMs = 0L;
        String error = null;
        for (Keeper keeper : keepers) {
            Following following = keeper.following();
            Long current = following == null ? null : following.currentNanos();
            oldestMs = current == null || oldestMs == null
                    ? null
                    : (Long) Math.max(oldestMs, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - current));
            error = error == null ? keeper.lastError() : error;
            if (following != null) {
                live.addAll(following.conflicts());
                unplaced.addAll(following.unplaced());
            }
        }
        report.syncs().add(new SyncHealth(SyncHealth.GROUP_OFFSETS, oldestMs, error));
        report.figures().put("groups_live_on_standby", (long) live.size());
        if (!live.isEmpty()) {
            report.problems()
                    .add(
                            new Problem(
                                    "group_live_on_standby",
                                    true,
                                    "These groups have members on the standby, so the writer's offsets are not copied to them: "
                                            + named(live) + ".",
                                    "Give the standby's consumers a group ID of their own, or exclude these groups from the link."));
        }
        if (!unplaced.isEmpty()) {
            report.problems()
                    .add(new Problem(
                            "group_without_offset",
                            false,
                            "Members of these groups hold partitions in which they have never committed, so a failover sends them back to where they began there, or leaves them their buffers if they never commit: "
                                    + named(unplaced) + ".",
                            "Commit each partition's position once it is assigned."));
        }
    }

    private static String named(Set<String> groups) {
        String first = groups.stream().limit(MAX_NAMED).collect(Collectors.joining(", "));
        return groups.size() > MAX_NAMED ? first + " and " + (groups.size() - MAX_NAMED) + " more" : first;
    }
}
