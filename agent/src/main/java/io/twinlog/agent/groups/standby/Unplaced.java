package io.twinlog.agent.groups.standby;

import io.twinlog.agent.groups.coordinator.Coordinator;
import io.twinlog.agent.groups.coordinator.Memberships;
import io.twinlog.core.groups.GroupLedger;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.link.LinkSpec;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;

/**
 * Finds the writer's groups whose members hold a partition without ever committing there. A failover has no
 * recent place to send them to. Reviewed by one thread.
 */
final class Unplaced {
    /** Twice the default interval of automatic commits. A partition counts once two reviews in a row have found it. */
    private static final long REVIEW_NANOS = TimeUnit.SECONDS.toNanos(10);

    private record Held(String group, Slot slot) {}

    private final Coordinator coordinator;
    private long reviewedNanos = System.nanoTime();
    private Set<Held> found = Set.of();
    private volatile Set<String> groups = Set.of();

    Unplaced(Coordinator coordinator) {
        this.coordinator = coordinator;
    }

    Set<String> groups() {
        return groups;
    }

    void review(LinkSpec link, GroupLedger<CoordinatorRecord> ledger) {
        if (System.nanoTime() - reviewedNanos < REVIEW_NANOS) {
            return;
        }
        reviewedNanos = System.nanoTime();
        Set<Held> now = new HashSet<>();
        ledger.copy(ledger.names()).forEach((name, group) -> {
            for (Slot slot :
                    Memberships.read(group.membership(), coordinator.topics()).assigned()) {
                if (coordinator.owns(name)
                        && link.coversTopic(slot.topic())
                        && !group.offsets().containsKey(slot)) {
                    now.add(new Held(name, slot));
                }
            }
        });
        groups = now.stream().filter(found::contains).map(Held::group).collect(Collectors.toSet());
        found = now;
    }
}
