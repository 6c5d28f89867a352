package io.twinlog.agent.groups.coordinator;

import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.groups.ShareOffsets;
import io.twinlog.core.groups.WriterGroup;
import io.twinlog.core.report.Attention;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.apache.kafka.coordinator.group.generated.StreamsGroupMetadataValue;

/** Tells from the writer's groups which applications a lossy failover cannot put right by itself, for its report. */
public final class Applications {
    private final Map<UUID, Found> byLink = new ConcurrentHashMap<>();

    private record Found(int generation, Set<Attention> all) {}

    void note(UUID link, int generation, Map<String, WriterGroup.Cut<CoordinatorRecord>> groups) {
        Found found = byLink.merge(
                link,
                new Found(generation, ConcurrentHashMap.newKeySet()),
                (known, fresh) -> known.generation() == generation ? known : fresh);
        groups.forEach((name, group) -> {
            if (!GroupMark.isReserved(name) && ShareOffsets.owner(name).equals(name)) {
                kindOf(group.kept()).ifPresent(kind -> found.all().add(new Attention(name, kind)));
            }
        });
    }

    public Set<Attention> of(UUID link, int generation) {
        Found found = byLink.get(link);
        return found != null && found.generation() == generation ? Set.copyOf(found.all()) : Set.of();
    }

    static Optional<String> kindOf(WriterGroup<CoordinatorRecord> group) {
        boolean joined = false;
        List<ApiMessage> values = group.membership().stream()
                .map(record -> record.value().message())
                .toList();
        for (ApiMessage value : values) {
            if (value instanceof StreamsGroupMetadataValue
                    || (value instanceof GroupMetadataValue classic && "stream".equals(classic.protocol()))) {
                return Optional.of(Attention.STREAMS);
            }
            if (value instanceof GroupMetadataValue classic && !"consumer".equals(classic.protocolType())) {
                if ("connect".equals(classic.protocolType())) {
                    return Optional.of(Attention.CONNECT);
                }
            } else {
                joined = true;
            }
        }
        if (group.offsets().isEmpty()) {
            boolean reads = joined && Memberships.hasMembers(group.membership()) && !group.transactional();
            return reads ? Optional.of(Attention.UNCOMMITTED_GROUP) : Optional.empty();
        }
        return joined ? Optional.empty() : Optional.of(Attention.ASSIGNING_CONSUMER);
    }
}
