package io.twinlog.agent.groups;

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
final class HeldPipelines {
    private static final Logger LOG = LoggerFactory.getLogger(HeldPipelines.class);

    private HeldPipelines() {}

    /** Any group may be a pipeline: a flip or a reset leaves its offsets as plain commits. */
    static void hold(Shard shard, Set<String> earlier, List<CoordinatorRecord> records) {
        Set<String> names = new HashSet<>(earlier);
        names.addAll(shard.names());
        for (String name : shard.knowsNotes() ? names : Set.<String>of()) {
            if (!shard.isLocal(name) && !ShareOffsets.isHolder(name) && !shard.isShareGroup(name)) {
                LOG.warn("Group {} cannot commit in a transaction until its offsets are set", name);
                shard.notes().put(Note.on(Note.Kind.BEHIND, name), records);
            }
        }
    }

    /** A plain commit is the operator's, or shows that the group may read again. */
    static void judge(Shard shard, CommitRequest request, Admission admission) {
        List<CoordinatorRecord> release = new ArrayList<>();
        shard.notes().delete(Note.on(Note.Kind.BEHIND, request.group()), release);
        if (request.transactional() && !release.isEmpty()) {
            LOG.info(
                    "Refused group {} a transaction's offsets, since a failover lost its last; set them",
                    request.group());
            throw new PolicyViolationException("A failover lost this group's last offsets; set them.");
        }
        release.forEach(admission::alsoWrite);
    }

    static Set<String> of(Shard shard) {
        return shard.notes().all().stream()
                .filter(note -> note.kind() == Note.Kind.BEHIND)
                .map(Note::group)
                .collect(Collectors.toSet());
    }
}
