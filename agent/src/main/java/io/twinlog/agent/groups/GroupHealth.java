package io.twinlog.agent.groups;

import io.twinlog.agent.broker.Health;
import io.twinlog.core.link.Link;
import io.twinlog.core.report.Problem;
import io.twinlog.core.report.SyncHealth;
import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** What a standby's broker tells status and check about a link's groups. */
final class GroupHealth {
    private static final int MAX_NAMED = 10;
    private static final String OWN_POSITIONS =
            ", so they keep their buffers at a failover, and one that is paused or behind may skip records";

    private GroupHealth() {}

    static void report(Link link, Collection<Keeper> keepers, Health.Report report) {
        if (!link.phase().mirrors() || keepers.isEmpty()) {
            return;
        }
        Set<String> live = new TreeSet<>();
        Set<String> uncommitted = new TreeSet<>();
        Set<String> assigning = new TreeSet<>();
        Set<String> streaming = new TreeSet<>();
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
                uncommitted.addAll(following.exposed().uncommitted());
                assigning.addAll(following.exposed().assigning());
                streaming.addAll(following.exposed().streaming());
            }
        }
        report.syncs().add(new SyncHealth(SyncHealth.GROUP_OFFSETS, oldestMs, error));
        report.figures().put("groups_live_on_standby", (long) live.size());
        add(
                report,
                live,
                "group_live_on_standby",
                true,
                "These groups have members on the standby, so the writer's offsets are not copied to them",
                "Give the standby's consumers a group ID of their own, or exclude these groups from the link.");
        add(
                report,
                uncommitted,
                "group_without_offset",
                false,
                "The members of these groups have never committed" + OWN_POSITIONS,
                "Commit their offsets, as enable.auto.commit=true does.");
        add(
                report,
                assigning,
                "group_without_members",
                false,
                "The consumers of these groups use assign()" + OWN_POSITIONS,
                "Use subscribe(). Or else unassign a Java consumer's partitions instead of pausing them, and give librdkafka auto.offset.reset=error and seek to the cut at that error.");
        add(
                report,
                streaming,
                "group_streams_protocol",
                false,
                "These exactly-once applications use group.protocol=streams, whose client can lose a thread at a failover",
                "Have their uncaught exception handler answer REPLACE_THREAD, or use group.protocol=classic.");
    }

    private static void add(
            Health.Report report, Set<String> groups, String code, boolean blocks, String text, String remedy) {
        if (!groups.isEmpty()) {
            report.problems().add(new Problem(code, blocks, text + ": " + named(groups) + ".", remedy));
        }
    }

    private static String named(Set<String> groups) {
        String first = groups.stream().limit(MAX_NAMED).collect(Collectors.joining(", "));
        return groups.size() > MAX_NAMED ? first + " and " + (groups.size() - MAX_NAMED) + " more" : first;
    }
}
