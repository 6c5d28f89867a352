package io.twinlog.agent.groups.lossy;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.groups.coordinator.Notes;
import io.twinlog.agent.groups.coordinator.StoredOffsets;
import io.twinlog.agent.groups.lossy.AwayMembers.Away;
import io.twinlog.agent.groups.lossy.AwayMembers.ListAwayMembers;
import io.twinlog.agent.groups.lossy.AwayMembers.Reader;
import io.twinlog.core.Futures;
import io.twinlog.core.call.Address;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.producers.Recent;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a dismissed member from reading the new log at an old position, ahead of the records that it will be led back to.
 * Any gets there by a seek, librdkafka also by the answer to its check, and others by checking nothing. All wait until they
 * have joined again. One that shares its client ID shows that by fetching at or below the cut.
 */
public final class OldPositions implements Component {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** Between two looks at the {@link AwayMembers}, and before a refusal, which Java repeats at once. */
    private static final Duration PAUSE = Duration.ofMillis(250);

    /** Three heartbeats. Nothing shows whether a namesake past the cut is sound, and many members are dead. */
    private static final Duration NAMESAKES = Duration.ofSeconds(15);

    private static final int MAX_REMEMBERED = 200_000;

    /** @param away empty if a coordinator has yet to answer */
    private record Look(CompletableFuture<Optional<Away>> away, long nanos) {}

    private record Reading(String connection, PartitionId partition, int generation) {}

    /** @param mayBeNamesake whether it goes on once its client ID is known to be another's too */
    private record Suspect(Reader reader, boolean mayBeNamesake) {
        boolean waits(Away away) {
            return away.readers().contains(reader)
                    && !(mayBeNamesake && away.present().contains(reader.clientId()));
        }
    }

    private final Broker broker;
    private final Set<Request> admitted = ConcurrentHashMap.newKeySet();
    private final Recent<Reading, Boolean> cameFromCut = new Recent<>(MAX_REMEMBERED);
    private final NoticedFailovers failovers;
    private @Nullable Look latest;
    private Map<Integer, Away> lastAnswers = new ConcurrentHashMap<>();

    /** The list only shrinks, so whoever was not on it need not wait for another look. */
    private volatile @Nullable Away known;

    public OldPositions(Broker broker) {
        this.broker = broker;
        failovers = new NoticedFailovers(broker, this::forget);
        broker.requests().before(ApiKeys.FETCH, this::fetching);
        broker.requests().before(ApiKeys.OFFSET_FOR_LEADER_EPOCH, this::checking);
    }

    @Override
    public void beforeMetadata(LinkView previous, LinkView view) {
        failovers.notice();
    }

    private synchronized void forget() {
        latest = null;
        lastAnswers = new ConcurrentHashMap<>();
        known = null;
    }

    private boolean isWatched(Request request) {
        return !admitted.remove(request) && justFailedOver();
    }

    /** Whether this broker has learnt of a failover in the last five minutes. */
    boolean justFailedOver() {
        return failedOverWithin(Notes.WINDOW_MS);
    }

    private boolean failedOverWithin(long millis) {
        for (long since : failovers.allNanos()) {
            if (System.nanoTime() - since < TimeUnit.MILLISECONDS.toNanos(millis)) {
                return true;
            }
        }
        return false;
    }

    private boolean fetching(Request request) {
        FetchRequest fetch = request.body(FetchRequest.class);
        if (fetch.isFromFollower() || !isWatched(request) || Clients.isTwinlog(request.context())) {
            return false;
        }
        LinkView view = broker.view();
        Set<Suspect> suspects = new HashSet<>();
        for (var topic : fetch.data().topics()) {
            TopicImage named = view.image().topics().getTopic(topic.topic());
            TopicImage image = named != null ? named : view.image().topics().getTopic(topic.topicId());
            Cuts cuts = image == null ? null : lossyCuts(view, image.name());
            if (image == null || cuts == null) {
                continue;
            }
            Reader reader = new Reader(Resets.client(request).clientId(), image.name());
            for (var asked : topic.partitions()) {
                PartitionId id = new PartitionId(LinkView.id(image.id()), asked.partition());
                Reading reading = new Reading(request.context().connectionId, id, cuts.generation());
                Position cut = cuts.positions().get(id);
                if (cut != null && asked.fetchOffset() > cut.offset()) {
                    suspects.add(new Suspect(
                            reader, cameFromCut.get(reading) != null || !failedOverWithin(NAMESAKES.toMillis())));
                } else if (cut != null) {
                    cameFromCut.put(reading, true);
                }
            }
        }
        return withhold(request, suspects);
    }

    private boolean checking(Request request) {
        if (!isWatched(request) || !Clients.isLibrdkafka(request.context())) {
            return false;
        }
        Set<Suspect> suspects = new HashSet<>();
        for (var topic : request.body(OffsetsForLeaderEpochRequest.class).data().topics()) {
            Cuts cuts = lossyCuts(broker.view(), topic.topic());
            for (var asked : topic.partitions()) {
                if (cuts != null
                        && EpochBands.bandOf(asked.leaderEpoch()) < cuts.generation()
                        && asked.leaderEpoch() != StoredOffsets.uncheckedEpoch(cuts.generation())) {
                    suspects.add(new Suspect(new Reader(Resets.client(request).clientId(), topic.topic()), true));
                }
            }
        }
        return withhold(request, suspects);
    }

    static @Nullable Cuts lossyCuts(LinkView view, String topic) {
        Link link = view.linkOfTopic(topic);
        return link == null ? null : view.cuts(link).filter(Cuts::lossy).orElse(null);
    }

    private boolean withhold(Request request, Set<Suspect> suspects) {
        Predicate<Away> frees = away -> suspects.stream().noneMatch(suspect -> suspect.waits(away));
        Away last = known;
        if (suspects.isEmpty() || (last != null && frees.test(last))) {
            return false;
        }
        look().thenAcceptAsync(
                        away -> {
                            if (away.filter(frees).isPresent()) {
                                admitted.add(request);
                                broker.requests().resume(request);
                            } else {
                                refuseSoon(request);
                            }
                        },
                        broker.threads().workers());
        return true;
    }

    /** Unlike a leader's errors, this one makes the client ask for no metadata. */
    private void refuseSoon(Request request) {
        CompletableFuture.delayedExecutor(
                        PAUSE.toMillis(),
                        TimeUnit.MILLISECONDS,
                        broker.threads().workers())
                .execute(() -> broker.requests().fail(request, new TimeoutException("This member was dismissed.")));
    }

    /** A silent broker's last answer stands. Without one, anybody may be its member until Kafka fences it. */
    private synchronized CompletableFuture<Optional<Away>> look() {
        Look last = latest;
        if (last != null && (!last.away().isDone() || System.nanoTime() - last.nanos() < PAUSE.toNanos())) {
            return last.away();
        }
        Map<Integer, Away> heard = lastAnswers;
        List<CompletableFuture<Optional<Away>>> answers = broker.liveBrokers().stream()
                .map(id -> broker.network()
                        .call(new Address.Broker(id), new ListAwayMembers(), TIMEOUT)
                        .handle((away, silent) ->
                                Optional.ofNullable(heard.compute(id, (same, before) -> away == null ? before : away))))
                .toList();
        Look next = new Look(Futures.all(answers).thenApply(OldPositions::awaited), System.nanoTime());
        latest = next;
        next.away().thenAccept(whole -> whole.ifPresent(away -> learn(next, away)));
        return next.away();
    }

    private static Optional<Away> awaited(List<Optional<Away>> asked) {
        List<Away> answers = asked.stream().flatMap(Optional::stream).toList();
        if (answers.size() < asked.size()) {
            return Optional.empty();
        }
        Set<String> present =
                answers.stream().flatMap(each -> each.present().stream()).collect(Collectors.toSet());
        Set<Reader> readers =
                answers.stream().flatMap(each -> each.readers().stream()).collect(Collectors.toSet());
        return Optional.of(new Away(readers, present));
    }

    private synchronized void learn(Look look, Away away) {
        if (look.equals(latest)) {
            known = away;
        }
    }
}
