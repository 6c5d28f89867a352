package io.twinlog.agent.sync;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.broker.Leases;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Openings;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.sync.Confirmations.Outcome;
import io.twinlog.agent.sync.TimedOutStarts.Start;
import io.twinlog.core.Futures;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DeleteRecordsRequest;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.network.Request;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * On a synchronous link, has the standby store a deletion of records before Kafka applies it. Readers see the new start at
 * once, and the commits of those that it resets would cross ahead of it.
 */
final class EarlyStarts {
    /** For Kafka to apply a request that it has been given back. Its answer has the standby store the start again. */
    private static final Duration APPLYING = Duration.ofSeconds(2);

    /** Some clients ask for no wait at all, and still take the answer. */
    private static final Duration SHORTEST_TIMEOUT = Duration.ofSeconds(1);

    private final Broker broker;
    private final Confirmations confirmations;
    private final TimedOutStarts timedOut;
    /** With the offset that stood for the end of each log that a request named so. */
    private final Map<Request, Map<DeleteRecordsPartition, Long>> admitted =
            Collections.synchronizedMap(new WeakHashMap<>());

    /** The starts of each request that may yet be applied. */
    private final Map<Request, Map<Link, Map<PartitionId, Long>>> underWay = new ConcurrentHashMap<>();

    EarlyStarts(Broker broker, Confirmations confirmations, TimedOutStarts timedOut) {
        this.broker = broker;
        this.confirmations = confirmations;
        this.timedOut = timedOut;
    }

    void register() {
        broker.requests().before(ApiKeys.DELETE_RECORDS, this::intercept);
        timedOut.register();
    }

    private boolean intercept(Request request) {
        Map<DeleteRecordsPartition, Long> stored = admitted.remove(request);
        if (stored != null) {
            stored.forEach(DeleteRecordsPartition::setOffset);
            return false;
        }
        IdentityHashMap<DeleteRecordsPartition, Long> ends = new IdentityHashMap<>();
        Map<Link, Map<PartitionId, Long>> starts = starts(request, ends);
        if (starts.isEmpty()) {
            ends.forEach(DeleteRecordsPartition::setOffset);
            return false;
        }
        underWay.put(request, starts);
        List<Start> led = led(starts);
        Runnable withhold = () -> led.forEach(start -> timedOut.add(start.link(), start.leader(), start.offset()));
        // Kafka Streams purges all the time, and only what it has done with.
        List<Start> wanted = led.stream()
                .filter(start -> !(start.leader().name().topic().endsWith("-repartition")
                        && Clients.isFrameworkAdmin(request.context())))
                .toList();
        CompletableFuture<List<Outcome>> heard = timedOut.announce(request, wanted)
                .thenCompose(noted -> Futures.all(starts.entrySet().stream()
                        .map(of -> confirmations.storedStarts(of.getKey(), of.getValue()))
                        .toList()));
        // A client gives up by its own clock, and may then look at the log.
        int timeoutMs = request.body(DeleteRecordsRequest.class).data().timeoutMs();
        heard.thenApply(outcomes -> false)
                .completeOnTimeout(true, Math.max(timeoutMs, SHORTEST_TIMEOUT.toMillis()), TimeUnit.MILLISECONDS)
                .thenAcceptAsync(
                        late -> {
                            if (late) {
                                withhold.run();
                            }
                        },
                        broker.threads().workers());
        heard.thenAcceptAsync(
                        outcomes -> {
                            if (outcomes.contains(Outcome.DEPOSED)) {
                                broker.requests().fail(request, Errors.NOT_LEADER_OR_FOLLOWER.exception());
                            } else if (outcomes.contains(Outcome.UNKNOWN)) {
                                withhold.run();
                                broker.requests().fail(request, Errors.REQUEST_TIMED_OUT.exception());
                            } else {
                                admitted.put(request, ends);
                                broker.requests().resume(request);
                            }
                        },
                        broker.threads().workers())
                .whenCompleteAsync(
                        (done, failure) -> {
                            underWay.remove(request);
                            timedOut.ended(request);
                        },
                        CompletableFuture.delayedExecutor(APPLYING.toMillis(), TimeUnit.MILLISECONDS, Runnable::run));
        return true;
    }

    /** For the leaders that the request came to. */
    private List<Start> led(Map<Link, Map<PartitionId, Long>> starts) {
        List<Start> each = new ArrayList<>();
        starts.forEach((link, offsets) -> {
            List<TopicImage> topics = offsets.keySet().stream()
                    .map(PartitionId::topic)
                    .distinct()
                    .map(id -> broker.view().image().topics().getTopic(LinkView.kafkaId(id)))
                    .filter(Objects::nonNull)
                    .toList();
            for (Leader leader : Leader.of(broker, view -> topics)) {
                Long offset = offsets.get(leader.id());
                if (offset != null) {
                    each.add(new Start(link, leader, offset));
                }
            }
        });
        return each;
    }

    /** The highest start that a request may yet give a log; 0 if there is none. */
    long highestUnderWay(PartitionId log) {
        return underWay.values().stream()
                .flatMap(starts -> starts.entrySet().stream())
                .filter(of -> stillTakesWrites(of.getKey()))
                .mapToLong(of -> of.getValue().getOrDefault(log, 0L))
                .reduce(timedOut.of(log), Math::max);
    }

    private boolean stillTakesWrites(Link link) {
        Link now = broker.view().link(link.name());
        return now != null && now.phase().takesWrites();
    }

    /** Only those that Kafka will take, since a lossless failover applies whatever the standby has stored. */
    private Map<Link, Map<PartitionId, Long>> starts(Request request, Map<DeleteRecordsPartition, Long> ends) {
        Map<Link, Map<PartitionId, Long>> starts = new HashMap<>();
        for (var topic : request.body(DeleteRecordsRequest.class).data().topics()) {
            Link link = broker.view().linkOfTopic(topic.name());
            if (link == null
                    || !goesFirst(link)
                    || link.spec().isJoining(topic.name())
                    || !mayDelete(request, topic.name())) {
                continue;
            }
            for (DeleteRecordsPartition asked : topic.partitions()) {
                Logs.partition(broker, new TopicPartition(topic.name(), asked.partitionIndex()))
                        .filter(local -> local.isLeader()
                                && broker.service(Openings.class).isOpen(link, local))
                        .map(Partition::localLogOrException)
                        .ifPresent(log -> note(
                                asked.offset() == DeleteRecordsRequest.HIGH_WATERMARK
                                        ? ends.computeIfAbsent(asked, same -> log.highWatermark())
                                        : asked.offset(),
                                log,
                                starts.computeIfAbsent(link, first -> new HashMap<>())));
            }
        }
        starts.values().removeIf(Map::isEmpty);
        return starts;
    }

    /** Of a partition that is named twice, Kafka takes the last. */
    private static void note(long offset, UnifiedLog log, Map<PartitionId, Long> starts) {
        boolean moves = log.config().delete && log.logStartOffset() < offset && offset <= log.highWatermark();
        starts.compute(LinkView.id(log), (id, earlier) -> moves ? offset : null);
    }

    private boolean goesFirst(Link link) {
        return link.phase().takesWrites()
                && confirmations.areNeeded(link)
                && broker.service(Leases.class).holds(link);
    }

    private boolean mayDelete(Request request, String topic) {
        return broker.requests()
                .apis()
                .authHelper()
                .authorize(request.context(), AclOperation.DELETE, ResourceType.TOPIC, topic);
    }
}
