package io.twinlog.agent.groups.lossy;

import io.twinlog.agent.groups.coordinator.Admission;
import io.twinlog.agent.groups.coordinator.CommitRequest;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.core.groups.Note;
import io.twinlog.core.groups.ShareOffsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops the exactly-once pipelines of an offsets shadow that has lost its tail. Their results are kept up to the recovery
 * point, and they would make those again. Only their operator can tell where they stood.
 */
public final class HeldPipelines {
    private static final Logger LOG = LoggerFactory.getLogger(HeldPipelines.class);

    private static final Note LOST_TAIL = Note.on(Note.Kind.LOST_TAIL, "");

    private HeldPipelines() {}

    /** Any group may be a pipeline: a flip or a reset leaves its offsets as plain commits. */
    public static void hold(Shard shard, Set<String> earlier, List<CoordinatorRecord> records) {
        shard.notes().put(LOST_TAIL, records);
        Set<String> names = new HashSet<>(earlier);
        names.addAll(shard.names());
        for (String name : names) {
            if (!shard.isLocal(name) && !ShareOffsets.isHolder(name) && !shard.isShareGroup(name)) {
                LOG.warn("Group {} cannot commit in a transaction until its offsets are set", name);
                shard.notes().put(Note.on(Note.Kind.BEHIND, name), records);
            }
        }
    }

    /** A plain commit is the operator's, or shows that the group may read again. */
    public static void judge(Shard shard, CommitRequest request, Admission admission, Returns returns) {
        Note behind = Note.on(Note.Kind.BEHIND, request.group());
        List<CoordinatorRecord> release = new ArrayList<>();
        shard.notes().delete(behind, release);
        if (request.transactional() && (!release.isEmpty() || mayBeForgotten(shard, request.group()))) {
            if (release.isEmpty()) {
                returns.next(shard, request.group(), (later, records) -> {
                    if (mayBeForgotten(later, request.group())) {
                        later.notes().put(behind, records);
                    }
                });
            }
            LOG.info(
                    "Refused group {} a transaction's offsets, since a failover lost its last; set them",
                    request.group());
            throw new PolicyViolationException("A failover lost this group's last offsets; set them.");
        }
        release.forEach(admission::alsoWrite);
    }

    /** A group that began within the lost tail looks like a new one. */
    private static boolean mayBeForgotten(Shard shard, String group) {
        return shard.notes().get(LOST_TAIL) != null && shard.slots(group).isEmpty();
    }

    public static Set<String> of(Shard shard) {
        return shard.notes().all().stream()
                .filter(note -> note.kind() == Note.Kind.BEHIND)
                .map(Note::group)
                .collect(Collectors.toSet());
    }
}
