package io.twinlog.agent.mirror;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.NoAnswer;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.mirror.Lineage;
import io.twinlog.core.store.Json;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a suffix from coming back through a replica that missed a cut or a rejoin. As a follower it would truncate by
 * itself, but it may be elected first. So the leader leaves a note in the metadata log of what the log may hold, which
 * the replica applies before it leads and removes once it is in sync.
 */
final class Absences {
    private static final Logger LOG = LoggerFactory.getLogger(Absences.class);
    private static final String PREFIX = "absent.";
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final Broker broker;

    /** @param band the logs describe all that the bands below this one wrote */
    record Note(int band, List<Past> logs) {}

    record Past(PartitionId partition, Lineage lineage) {}

    Absences(Broker broker) {
        this.broker = broker;
    }

    /** Blocks until there is a note for each follower of these leaders that is out of sync. */
    void note(Link link, int band, Collection<Leader> leaders, Function<Leader, Lineage> past) {
        Map<Integer, List<Past>> byFollower = new TreeMap<>();
        Map<Integer, Set<PartitionId>> noted = new HashMap<>();
        for (Leader leader : leaders) {
            for (int follower : leader.absentFollowers()) {
                if (!noted.computeIfAbsent(follower, id -> noted(link, id, band))
                        .contains(leader.id())) {
                    byFollower
                            .computeIfAbsent(follower, id -> new ArrayList<>())
                            .add(new Past(leader.id(), past.apply(leader)));
                }
            }
        }
        Map<String, String> attachments = new HashMap<>();
        byFollower.forEach((follower, logs) ->
                attachments.put(PREFIX + follower + "." + UUID.randomUUID(), Json.write(new Note(band, logs))));
        commit(link, attachments);
    }

    private Set<PartitionId> noted(Link link, int follower, int band) {
        return notesFor(broker.view(), link, follower).values().stream()
                .filter(note -> note.band() == band)
                .flatMap(note -> note.logs().stream().map(Past::partition))
                .collect(Collectors.toSet());
    }

    private static Map<String, Note> notesFor(LinkView view, Link link, int replica) {
        Map<String, Note> notes = new HashMap<>();
        for (String name : view.attachmentNames(link.name())) {
            if (name.startsWith(PREFIX + replica + ".")) {
                view.attachment(link.name(), name, Note.class).ifPresent(note -> notes.put(name, note));
            }
        }
        return notes;
    }

    private void commit(Link link, Map<String, String> attachments) {
        if (!attachments.isEmpty()
                && !broker.network()
                        .await(Address.CONTROLLER, new Store.CommitLink(link.at(), link, attachments), TIMEOUT)
                        .applied()) {
            throw new NoAnswer("link " + link.name() + " has moved on");
        }
    }

    /** This broker's notes in a view, for {@link #keepBelow}. */
    Map<PartitionId, List<Note>> mine(LinkView view) {
        Map<PartitionId, List<Note>> mine = new HashMap<>();
        for (Link link : view.links()) {
            for (Note note : notesFor(view, link, broker.brokerId()).values()) {
                note.logs()
                        .forEach(past -> mine.computeIfAbsent(past.partition(), id -> new ArrayList<>())
                                .add(new Note(note.band(), List.of(past))));
            }
        }
        return mine;
    }

    /** What a replica may keep under the notes for its partition. */
    static long keepBelow(UnifiedLog log, List<Note> notes) {
        Lineage own = Logs.lineage(log);
        long keepBelow = own.end();
        for (Note note : notes) {
            // With records of the note's band, it has followed a later leader.
            if (own.startOfBand(note.band()) == own.end()) {
                keepBelow = Math.min(keepBelow, own.sharedEnd(note.logs().get(0).lineage()));
            }
        }
        if (keepBelow < own.end()) {
            LOG.warn(
                    "{} missed a flip, and drops offsets {} to {} before it leads",
                    log.topicPartition(),
                    keepBelow,
                    own.end());
        }
        return keepBelow;
    }

    /** Removes this broker's notes that it has caught up with. The driver removes those of brokers that are gone. */
    void tidy() {
        LinkView view = broker.view();
        for (Link link : view.links()) {
            Map<String, String> removals = new HashMap<>();
            notesFor(view, link, broker.brokerId()).forEach((name, note) -> {
                if (note.logs().stream().allMatch(past -> isSettled(view, past.partition()))) {
                    removals.put(name, "");
                }
            });
            for (String name : broker.isDriver() ? view.attachmentNames(link.name()) : Set.<String>of()) {
                if (name.startsWith(PREFIX)
                        && view.image().cluster().broker(Integer.parseInt(name.split("\\.", 3)[1])) == null) {
                    removals.put(name, "");
                }
            }
            commit(link, removals);
        }
    }

    private boolean isSettled(LinkView view, PartitionId id) {
        int self = broker.brokerId();
        TopicImage topic = view.image().topics().getTopic(LinkView.kafkaId(id.topic()));
        PartitionRegistration partition =
                topic == null ? null : topic.partitions().get(id.index());
        if (topic == null
                || partition == null
                || Arrays.stream(partition.replicas).noneMatch(replica -> replica == self)) {
            return true;
        }
        // An unclean election puts it in the ISR a moment before it applies the note.
        return Arrays.stream(partition.isr).anyMatch(replica -> replica == self)
                && Logs.partition(broker, new TopicPartition(topic.name(), id.index()))
                        .filter(local -> local.getLeaderEpoch() >= partition.leaderEpoch)
                        .isPresent();
    }
}
