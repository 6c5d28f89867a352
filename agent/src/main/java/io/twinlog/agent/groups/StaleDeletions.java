package io.twinlog.agent.groups;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.core.Futures;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Call;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.groups.Note;
import io.twinlog.core.groups.ShareOffsets;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.groups.Start;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Link;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.DeleteRecordsRequest;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses a deletion of records that may rest on a commit which a failover has undone. Clients retry deletions, and Kafka
 * Streams repeats its last one until it hears that it was dismissed. So while a failover is recent, none may pass a group's
 * offset; and Streams' own never passes that of its group.
 */
public final class StaleDeletions implements Component {
    private static final Logger LOG = LoggerFactory.getLogger(StaleDeletions.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** @param byAnyGroup false if only the group counts whose repartition topic it is */
    record Deletion(String topic, int partition, long offset, boolean byAnyGroup, boolean byStreams) {}

    /** To the broker that leads one partition of the offsets log. */
    record JudgeDeletions(String link, int index, List<Deletion> deletions) implements Call<Judged> {}

    /** @param followed the deletions by Streams that its group has reached */
    record Judged(List<String> unread, List<Deletion> followed) {}

    private record Promotion(UUID link, int generation) {}

    private final Broker broker;
    private final Map<Promotion, Long> noticedNanos = new ConcurrentHashMap<>();
    private final Set<Request> admitted = ConcurrentHashMap.newKeySet();

    public StaleDeletions(Broker broker) {
        this.broker = broker;
        broker.requests().before(ApiKeys.DELETE_RECORDS, this::intercept);
        broker.calls()
                .serveAsync(
                        JudgeDeletions.class,
                        Access.NODE,
                        (call, caller) -> new Coordinator(
                                        broker,
                                        broker.view().chosen(call.link()).spec(),
                                        call.index())
                                .ask(shard -> judge(shard, call.deletions())));
    }

    @Override
    public void beforeMetadata(LinkView previous, LinkView view) {
        List<Promotion> lossy = view.links().stream()
                .filter(link -> view.cuts(link).filter(Cuts::lossy).isPresent())
                .map(StaleDeletions::promotion)
                .toList();
        lossy.forEach(failover -> noticedNanos.putIfAbsent(failover, System.nanoTime()));
        noticedNanos.keySet().retainAll(lossy);
    }

    private static Promotion promotion(Link link) {
        return new Promotion(link.spec().id(), link.generation());
    }

    private boolean intercept(Request request) {
        LinkView view = broker.view();
        if (admitted.remove(request) || noticedNanos.isEmpty() || view.protocol() < ProtocolVersion.FOURTH) {
            return false;
        }
        List<Deletion> doubted = doubted(request, view);
        TopicImage log = view.image().topics().getTopic(Coordinator.TOPIC);
        if (doubted.isEmpty() || log == null) {
            return false;
        }
        String link =
                Objects.requireNonNull(view.linkOfTopic(doubted.get(0).topic())).name();
        List<CompletableFuture<Judged>> answers = IntStream.range(
                        0, log.partitions().size())
                .mapToObj(index -> broker.network()
                        .call(
                                new Address.Broker(
                                        Objects.requireNonNull(log.partitions().get(index)).leader),
                                new JudgeDeletions(link, index, doubted),
                                TIMEOUT))
                .toList();
        Futures.all(answers)
                .whenCompleteAsync(
                        (judged, failure) -> {
                            if (failure == null) {
                                decide(request, doubted, judged);
                            } else {
                                broker.requests()
                                        .fail(request, new NotLeaderOrFollowerException("A coordinator is silent."));
                            }
                        },
                        broker.threads().workers());
        return true;
    }

    private List<Deletion> doubted(Request request, LinkView view) {
        String clientId = request.header().clientId();
        List<Deletion> doubted = new ArrayList<>();
        for (var topic : request.body(DeleteRecordsRequest.class).data().topics()) {
            Link link = view.linkOfTopic(topic.name());
            Long since = link == null ? null : noticedNanos.get(promotion(link));
            boolean recent = since != null && System.nanoTime() - since < GroupMark.Failover.RECENT.toNanos();
            boolean byStreams = since != null
                    && topic.name().endsWith("-repartition")
                    && clientId != null
                    && clientId.endsWith("-admin");
            if ((recent || byStreams) && mayDelete(request, topic.name())) {
                // A negative offset asks for the end of the log, and so rests on no commit.
                topic.partitions().stream()
                        .filter(partition -> partition.offset() > 0)
                        .forEach(partition -> doubted.add(new Deletion(
                                topic.name(), partition.partitionIndex(), partition.offset(), recent, byStreams)));
            }
        }
        return doubted;
    }

    private boolean mayDelete(Request request, String topic) {
        return broker.requests()
                .apis()
                .authHelper()
                .authorize(request.context(), AclOperation.DELETE, ResourceType.TOPIC, topic);
    }

    private static Judged judge(Shard shard, List<Deletion> deletions) {
        List<String> unread = new ArrayList<>();
        List<Deletion> followed = new ArrayList<>();
        List<String> groups = shard.allNames();
        Map<Slot, String> unplaced = unplaced(shard);
        for (Deletion deletion : deletions) {
            Slot slot = new Slot(deletion.topic(), deletion.partition());
            String where = " in " + slot.topic() + "-" + slot.partition();
            Shard topics = shard.ofTopic(slot.topic());
            boolean byAnyGroup = deletion.byAnyGroup()
                    && topics != null
                    && mayBeRecent(topics.mark(), topics.link().generation(), System.currentTimeMillis());
            if (byAnyGroup && unplaced.containsKey(slot)) {
                unread.add(unplaced.get(slot) + " had begun, and has no offset" + where);
            }
            for (String group : groups) {
                boolean owns = deletion.byStreams() && deletion.topic().startsWith(group + "-");
                Commit commit = owns || byAnyGroup ? shard.offset(group, slot) : null;
                if (commit != null && commit.offset() < deletion.offset()) {
                    unread.add(group + " is at " + commit.offset() + where);
                } else if (commit != null && owns) {
                    followed.add(deletion);
                }
            }
        }
        return new Judged(unread, followed);
    }

    /** A broker that has restarted knows only that the failover came before. The mark has its time, once it is written. */
    static boolean mayBeRecent(@Nullable GroupMark mark, int generation, long nowMs) {
        GroupMark.Failover failover = mark == null ? null : mark.failover();
        return failover == null || failover.generation() < generation || failover.isRecent(nowMs);
    }

    /** For each partition, a group that began there before the failover, which may have undone its first commit. */
    private static Map<Slot, String> unplaced(Shard shard) {
        Map<Slot, String> groups = new HashMap<>();
        for (Note note : shard.notes().all()) {
            Start start = note.kind() == Note.Kind.START ? shard.notes().start(note.group(), note.subject()) : null;
            if (start != null
                    && start.generation() < shard.link().generation()
                    && shard.offset(note.group(), note.subject()) == null) {
                groups.put(note.subject(), ShareOffsets.owner(note.group()));
            }
        }
        return groups;
    }

    private void decide(Request request, List<Deletion> doubted, List<Judged> answers) {
        List<String> reasons = new ArrayList<>();
        List<Deletion> unfounded =
                new ArrayList<>(doubted.stream().filter(Deletion::byStreams).toList());
        for (Judged answer : answers) {
            answer.unread().forEach(group -> reasons.add("group " + group));
            unfounded.removeAll(answer.followed());
        }
        unfounded.forEach(
                deletion -> reasons.add("no group has read " + deletion.topic() + "-" + deletion.partition()));
        if (reasons.isEmpty()) {
            admitted.add(request);
            broker.requests().resume(request);
        } else {
            LOG.warn(
                    "Refused a deletion of records, which may rest on a commit that the failover undid: {}",
                    reasons.get(0));
            broker.requests().fail(request, new PolicyViolationException(reasons.get(0)));
        }
    }
}
