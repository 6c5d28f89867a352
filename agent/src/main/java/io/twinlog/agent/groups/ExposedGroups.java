package io.twinlog.agent.groups;

import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.GroupLedger;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.groups.WriterGroup;
import io.twinlog.core.link.LinkSpec;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;

/**
 * Finds the writer's groups whose clients no broker's answer can protect at a failover. See journal/own-positions.md and
 * journal/dismissing-members.md. Reviewed by one thread.
 */
final class ExposedGroups {
    /** Twice the default interval of automatic commits. */
    private static final long REVIEW_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Longer than most intervals between a framework's checkpoints. */
    private static final long ACTIVE_MS = TimeUnit.MINUTES.toMillis(30);

    /** @param commits how many reviews have found a new one since the group last had members */
    private record Seen(List<CoordinatorRecord> membership, long lastCommitMs, int commits) {}

    private final Coordinator coordinator;
    private long reviewedNanos = System.nanoTime();
    private Set<String> lastUncommitted = Set.of();
    private Map<String, Seen> memberless = Map.of();
    private volatile Set<String> uncommitted = Set.of();
    private volatile Set<String> assigning = Set.of();
    private volatile Set<String> streaming = Set.of();

    ExposedGroups(Coordinator coordinator) {
        this.coordinator = coordinator;
    }

    /** Those whose members have held partitions for two reviews in a row, and have never committed. */
    Set<String> uncommitted() {
        return uncommitted;
    }

    /** Those that commit again and again without members. One commit may be an operator's reset. */
    Set<String> assigning() {
        return assigning;
    }

    /** Those that use transactions under the streams protocol. */
    Set<String> streaming() {
        return streaming;
    }

    void review(LinkSpec link, GroupLedger<CoordinatorRecord> ledger) {
        if (System.nanoTime() - reviewedNanos < REVIEW_NANOS) {
            return;
        }
        reviewedNanos = System.nanoTime();
        Set<String> found = new HashSet<>();
        Set<String> streams = new HashSet<>();
        Map<String, Seen> seen = new HashMap<>();
        ledger.copy(ledger.names()).forEach((name, group) -> {
            if (!link.coversGroup(name) || Leftovers.isReserved(name)) {
                return;
            }
            if (!Memberships.hasMembers(group.membership())) {
                seen.put(name, see(link, name, group));
            } else if (group.transactional() && Memberships.hasStreamsMembers(group.membership())) {
                streams.add(name);
            } else if (group.hasNowhereToResume()
                    && Memberships.read(group.membership(), coordinator.topics()).assigned().stream()
                            .map(Slot::topic)
                            .anyMatch(link::coversTopic)) {
                found.add(name);
            }
        });
        uncommitted = found.stream().filter(lastUncommitted::contains).collect(Collectors.toSet());
        lastUncommitted = found;
        streaming = streams;
        memberless = seen;
        long activeSince = System.currentTimeMillis() - ACTIVE_MS;
        assigning = seen.entrySet().stream()
                .filter(group ->
                        group.getValue().commits() > 1 && group.getValue().lastCommitMs() > activeSince)
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    private Seen see(LinkSpec link, String name, WriterGroup<CoordinatorRecord> group) {
        long lastMs = group.offsets().entrySet().stream()
                .filter(offset -> link.coversTopic(offset.getKey().topic()))
                .map(Map.Entry::getValue)
                .mapToLong(Commit::timestampMs)
                .max()
                .orElse(0);
        Seen before = memberless.get(name);
        if (before == null
                || !before.membership().equals(group.membership())
                || lastMs - before.lastCommitMs() > ACTIVE_MS) {
            return new Seen(group.membership(), lastMs, 0);
        }
        return new Seen(group.membership(), lastMs, before.commits() + (lastMs > before.lastCommitMs() ? 1 : 0));
    }
}
