package io.twinlog.agent.groups.lossy;

import io.twinlog.agent.groups.coordinator.Memberships;
import io.twinlog.agent.groups.coordinator.Notes;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.agent.groups.standby.Copies;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.groups.Note;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Dismisses the groups that read a link's topics from another link of its listener, once for each lossy failover. The groups'
 * own link notes which it has answered. That note crosses with them, so the two links may flip in either order.
 */
public final class Neighbours {
    private static final Logger LOG = LoggerFactory.getLogger(Neighbours.class);

    private final AwayMembers away;

    public Neighbours(AwayMembers away) {
        this.away = away;
    }

    /**
     * In the batch that lowers the offsets on the shard's topics: at its failover, or as its old writer rejoins.
     *
     * @param generation the one that the failover began
     */
    public void failedOver(Shard topics, int generation, List<CoordinatorRecord> records) {
        topics.neighbours().stream()
                .filter(Neighbours::hasMembersHere)
                .forEach(groups -> answer(groups, topics.link(), generation, records));
    }

    /** In the batch that ends the shard's settlement, whose members may have come from before a neighbour's failover. */
    public void arrived(Shard groups, List<CoordinatorRecord> records) {
        for (Shard topics : groups.neighbours()) {
            GroupMark.Failover failover = topics.failover();
            if (failover != null) {
                answer(groups, topics.link(), failover.generation(), records);
            }
        }
    }

    /** The failovers from before two links shared a listener concern none of the groups. */
    static void meet(Shard groups, List<CoordinatorRecord> records) {
        groups.neighbours().forEach(topics -> groups.notes().meet(topics.link(), records));
    }

    /** Otherwise they have yet to be settled, or are in the other cluster. */
    private static boolean hasMembersHere(Shard groups) {
        Link link = groups.link();
        GroupMark mark = groups.mark();
        return link.phase() == Phase.PROMOTING
                ? mark != null && mark.writes(link.state().localBand())
                : link.state().inOffice() && groups.access().servesOffsets();
    }

    private void answer(Shard groups, Link failed, int generation, List<CoordinatorRecord> records) {
        Notes notes = groups.notes();
        if (notes.hasAnswered(failed, generation)) {
            return;
        }
        Set<String> readers = groups.names().stream()
                .filter(name -> !Memberships.ids(groups.group(name)).isEmpty()
                        && !groups.isLocal(name)
                        && groups.reads(name, failed))
                .collect(Collectors.toSet());
        if (!readers.isEmpty()) {
            LOG.info("Dismissing the members of groups {}, since link {} has lost records", readers, failed.name());
        }
        readers.forEach(name -> away.dismiss(groups, name));
        notes.dismiss(readers, failed, records);
        Copies.dismissMembers(groups, readers::contains, records);
        notes.put(Note.neighbour(failed.spec().id()), generation, records);
    }
}
