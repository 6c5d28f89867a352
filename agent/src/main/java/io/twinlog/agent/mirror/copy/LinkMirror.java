package io.twinlog.agent.mirror.copy;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Threads;
import io.twinlog.agent.feed.Vouchers;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.mirror.fetches.RestingCopies;
import io.twinlog.client.Dialer;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Store;
import io.twinlog.core.flip.LateRaise;
import io.twinlog.core.link.Arming;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.mirror.Throttle;
import io.twinlog.core.report.SyncClock;
import io.twinlog.core.waits.LinkWaits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.image.TopicImage;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Mirrors one generation of one link into the partitions that this broker leads. One thread tends its copies. */
public final class LinkMirror {
    private static final Logger LOG = LoggerFactory.getLogger(LinkMirror.class);
    private static final long TEND_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long SETTLED_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
    private static final long RELOCATE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MOST_LOCATING = 2;
    private static final Duration BUMP_TIMEOUT = Duration.ofSeconds(5);

    private final Broker broker;
    private final Link first;
    private final Aligning aligner;
    final RestingCopies resting;
    private final CopyReceipts receipts;
    private final ShadowRenewals renewals;
    private final TurnRound turn;
    private final TurnTimes times = new TurnTimes();
    private final Thread thread = Threads.factory("mirror").newThread(this::run);
    private final Map<PartitionId, Copy> copies = new ConcurrentHashMap<>();
    private final Throttle throttle = new Throttle();
    private final Feeds feeds = new Feeds(this, throttle);
    private final SyncClock clock = new SyncClock("mirror", System::nanoTime);
    private final FirstCopies firstCopies = new FirstCopies();
    private final LongAdder fetchedBytes = new LongAdder();
    private final LongAdder arrivedBytes = new LongAdder();
    private final AtomicBoolean leadersChanged = new AtomicBoolean(true);
    private final AtomicBoolean bumping = new AtomicBoolean();
    private final AtomicBoolean relocating = new AtomicBoolean();

    /** While every copy is fetched and stays where it is, they are looked at less often. */
    private final AtomicBoolean settled = new AtomicBoolean();

    private final AtomicInteger locating = new AtomicInteger();
    private volatile boolean stopped;
    private volatile Set<TopicPartition> hot = Set.of();
    private long relocatedNanos = System.nanoTime();

    /** Gives each of the claimed copies a {@link Tap}, or postpones it. */
    public interface Aligning {
        void align(Link link, List<Copy.Attempt> claimed, Supplier<Sources> metadata);
    }

    public LinkMirror(
            Broker broker,
            Link link,
            RestingCopies resting,
            Function<LinkMirror, Aligning> aligners,
            Predicate<Copy> partial) {
        this.broker = broker;
        this.first = isHandingOver(link)
                ? new Link(
                        link.spec(),
                        new LinkState(
                                link.state().version(),
                                Phase.REJOINING,
                                link.generation() + 1,
                                0,
                                Arming.ARMED,
                                link.state().agreement(),
                                null,
                                null))
                : link;
        this.aligner = aligners.apply(this);
        this.resting = resting;
        this.receipts = new CopyReceipts(broker, this, partial);
        this.renewals = new ShadowRenewals(broker, broker.network(), this::wake);
        this.turn = new TurnRound(broker, feeds, this::wake);
    }

    public void start() {
        thread.start();
    }

    public void stop() {
        stopped = true;
        Link link = broker.view().link(first.name());
        if (link != null && link.phase() == Phase.PROMOTING) {
            copies.values()
                    .forEach(copy -> copy.followStartAtPromotion(
                            link.state().protection().beganWithHandover()));
        }
        feeds.stop();
        wake();
    }

    LinkWaits waits() {
        return broker.waits().of(first.name());
    }

    /** Whether this is the mirror for a state of a link. */
    public boolean serves(@Nullable Link link) {
        return link != null
                && link.phase().mirrors()
                && link.generation() == first.generation()
                && link.spec().id().equals(first.spec().id());
    }

    /** Whether this cluster is about to be the standby of a synchronous link, so that its mirror should get ready. */
    public static boolean isHandingOver(Link link) {
        return link.phase() == Phase.FENCED && link.spec().synchronous();
    }

    /** Whether this is the mirror for the state that is to follow. Until then it only dials. */
    public boolean awaits(@Nullable Link link) {
        return link != null
                && isHandingOver(link)
                && link.generation() + 1 == first.generation()
                && link.spec().id().equals(first.spec().id());
    }

    /** Whether a copy's log may be changed now. */
    boolean mirrors(Copy copy) {
        Link link = Logs.linkOf(broker.view(), copy.leader.name().topic());
        return !stopped && link != null && serves(link) && !isHalted(link, copy);
    }

    private static boolean isHalted(Link link, Copy copy) {
        return link.spec().paused() || link.releases(copy.leader.name().topic()) || copy.awaitsBase();
    }

    /** Whether the copies may take the records of an answer. */
    boolean admits(FetchResponseData answer) {
        Link link = broker.view().link(first.name());
        return link == null || !link.state().protection().ordered() || Vouchers.has(answer, link);
    }

    public void leadersChanged() {
        leadersChanged.set(true);
        wake();
    }

    public void notesChanged() {
        if (renewals.awaitsNotes()) {
            wake();
        }
    }

    public void wake() {
        LockSupport.unpark(thread);
    }

    void unsettle() {
        if (settled.getAndSet(false)) {
            wake();
        }
    }

    public @Nullable Copy copy(PartitionId id) {
        return copies.get(id);
    }

    public Collection<Copy> copies() {
        return copies.values();
    }

    /** By topic's partition, as of the last records that came, so that a switchover's pause does not count. */
    public Map<TopicPartition, Double> crossed() {
        List<Copy> fed = copies.values().stream()
                .filter(copy -> copy.shadow == null && copy.crossed.bytesAt(copy.crossed.lastNanos()) > 0)
                .toList();
        long lastNanos =
                fed.stream().mapToLong(copy -> copy.crossed.lastNanos()).max().orElse(0);
        return fed.stream()
                .collect(Collectors.toMap(
                        copy -> copy.leader.name(), copy -> copy.crossed.bytesAt(lastNanos), Math::max));
    }

    private void run() {
        while (!stopped) {
            Link link = broker.view().link(first.name());
            boolean calm = false;
            try {
                if (link != null && awaits(link)) {
                    getReady(link);
                }
                calm = link != null && serves(link) && tend(link);
            } catch (RuntimeException e) {
                leadersChanged.set(true);
                LOG.warn("Mirroring of link {} will try again", first.name(), e);
            }
            // Whatever happens after one calm pass is seen by the next, or clears the flag.
            LockSupport.parkNanos(settled.getAndSet(calm) && calm ? SETTLED_NANOS : TEND_NANOS);
        }
        receipts.stop();
    }

    private void getReady(Link fenced) {
        if (leadersChanged.getAndSet(false)) {
            findLeaders(fenced);
        }
        turn.dialAhead(fenced, copies.values(), System.nanoTime());
        receipts.tend(first, List.of(), feeds.endpoints());
    }

    /** Returns whether there was nothing to do. */
    public boolean tend(Link link) {
        long now = System.nanoTime();
        throttle.setLimit(link.spec().throttleBytesPerSecond(), now);
        if (leadersChanged.getAndSet(false)) {
            findLeaders(link);
        }
        boolean mayClaim = locating.get() < MOST_LOCATING;
        boolean raisesLate = LateRaise.applies(broker, link);
        List<Copy.Attempt> claimed = new ArrayList<>();
        List<Store.Bump> bumps = new ArrayList<>();
        List<Tap> unheard = new ArrayList<>();
        List<Tap> fetching = new ArrayList<>();
        for (Copy copy : copies.values()) {
            Tap tap = copy.tap();
            if (!copy.leader.leads()) {
                continue;
            }
            copy.followStart();
            if (tap != null) {
                fetching.add(tap);
            }
            if (copy.state() == Copy.State.TRUNCATED) {
                bumps.add(new Store.Bump(copy.leader.id(), copy.leader.localEpoch()));
            } else if (tap != null && (isHalted(link, copy) || copy.lacksHead(tap))) {
                tap.release(null);
            } else if (tap != null && !tap.feed().isAnswering()) {
                unheard.add(tap);
            } else if (!isHalted(link, copy) && mayClaim && (raisesLate || isInBand(link, copy))) {
                copy.claim(now).ifPresent(claimed::add);
            }
        }
        turn.dialAhead(link, copies.values(), now);
        receipts.tend(link, renewals.tend(link, fetching), link.spec().synchronous() ? feeds.endpoints() : Set.of());
        times.look(link, copies.values(), now);
        firstCopies.sample(link, copies.values(), now);
        boolean calm = feeds.steer(fetching, now) && fetching.size() == copies.size() && unheard.isEmpty();
        if (!claimed.isEmpty()) {
            align(link, claimed, now);
        }
        if (!bumps.isEmpty() && bumping.compareAndSet(false, true)) {
            broker.network()
                    .call(Address.CONTROLLER, new Store.BumpEpochs(bumps), BUMP_TIMEOUT)
                    .whenComplete((done, failure) -> bumping.set(false));
        }
        if (!unheard.isEmpty() && now - relocatedNanos > RELOCATE_NANOS && relocating.compareAndSet(false, true)) {
            relocatedNanos = now;
            // Unlike runAsync, this also completes if no worker is free.
            CompletableFuture.completedFuture(link)
                    .thenAcceptAsync(
                            same -> relocate(same, unheard), broker.threads().workers())
                    .whenComplete((done, failure) -> relocating.set(false));
        }
        return calm;
    }

    /** Never blocks, since receipts wait for this thread. Those that have tried no route yet take those found ahead. */
    private void align(Link link, List<Copy.Attempt> claimed, long now) {
        Sources guess = turn.sources(link, now).orElse(null);
        Map<Boolean, List<Copy.Attempt>> guessed = claimed.stream()
                .collect(Collectors.partitioningBy(attempt -> guess != null
                        && attempt.copy().isUntried()
                        && guess.find(attempt.copy()).isPresent()));
        if (guess != null) {
            aligner.align(link, guessed.getOrDefault(true, List.of()), () -> guess);
        }
        List<Copy.Attempt> rest = guessed.getOrDefault(false, List.of());
        if (!rest.isEmpty()) {
            locating.incrementAndGet();
            CompletableFuture<Sources> asked = CompletableFuture.completedFuture(link)
                    .thenApplyAsync(
                            same -> locate(
                                    same, rest.stream().map(Copy.Attempt::copy).toList()),
                            broker.threads().workers());
            asked.whenComplete((sources, failure) -> {
                locating.decrementAndGet();
                aligner.align(link, rest, () -> Futures.await(asked));
                wake();
            });
        }
    }

    /** Blocks. Where clients wait, the feeds are dialled while the logs are compared. */
    private Sources locate(Link link, List<Copy> claimed) {
        Sources sources = new Sources(
                broker, link.spec(), claimed.stream().map(Copy::sourceTopic).collect(Collectors.toSet()));
        if (link.spec().synchronous()) {
            sources.leadersOf(claimed).forEach(route -> feeds.prepare(route, System.nanoTime()));
        }
        return sources;
    }

    /** But for a {@link LateRaise}, nothing is fetched until the local epoch is above the source's batches. */
    static boolean isInBand(Link link, Copy copy) {
        return EpochBands.bandOf(copy.leader.localEpoch())
                >= (copy.shadow == null ? link.state().localBand() : EpochBands.SHADOW_BAND);
    }

    public static List<TopicImage> topicsAndShadows(LinkView view, Link link) {
        List<TopicImage> topics = new ArrayList<>(view.topics(link));
        for (Shadow shadow : Shadow.values()) {
            Optional.ofNullable(view.image().topics().getTopic(shadow.topic(link.spec())))
                    .ifPresent(topics::add);
        }
        return topics;
    }

    private void findLeaders(Link link) {
        Map<PartitionId, Leader> leaders = new HashMap<>();
        Leader.of(broker, view -> topicsAndShadows(view, link)).forEach(leader -> leaders.put(leader.id(), leader));
        copies.values().removeIf(copy -> {
            Leader now = leaders.get(copy.leader.id());
            boolean gone = now == null
                    || now.partition() != copy.leader.partition()
                    || now.localEpoch() != copy.leader.localEpoch();
            Tap tap = copy.tap();
            if (gone && tap != null) {
                tap.release(null);
            }
            return gone;
        });
        leaders.forEach((id, leader) -> copies.computeIfAbsent(
                id,
                absent -> new Copy(
                        this, leader, Logs.shadowNamed(link, leader.name().topic()))));
    }

    /** A broker that went silent cannot say that its partitions have a new leader. */
    private void relocate(Link link, List<Tap> unheard) {
        Sources sources = new Sources(
                broker,
                link.spec(),
                unheard.stream().map(tap -> tap.copy().sourceTopic()).collect(Collectors.toSet()));
        for (Tap tap : unheard) {
            try {
                if (tap.copy().routeIn(sources).sourceEpoch() > tap.route().sourceEpoch()) {
                    tap.release(null);
                }
            } catch (NoAnswer e) {
                tap.release(Copy.Trouble.source(Futures.message(e)));
            }
        }
    }

    /** Names the partitions that had to drain before this cluster handed over. */
    public void expectHot(Set<TopicPartition> drained) {
        hot = drained;
    }

    public Feed feed(Copy copy, Sources.Route route) {
        Link link = broker.view().link(first.name());
        return link != null && link.state().turnsRound() && hot.contains(copy.leader.name())
                ? feeds.apart(copy, route)
                : feeds.first(route);
    }

    public Feeds feeds() {
        return feeds;
    }

    /** Whether the writer's clients wait until their records have been mirrored. */
    boolean isAwaited() {
        Link link = broker.view().link(first.name());
        return link != null && link.spec().synchronous();
    }

    Dialer dialer() {
        return broker.network().peerConnections().dialer();
    }

    Executor workers() {
        return broker.threads().workers();
    }

    Throttle throttle() {
        return throttle;
    }

    public SyncClock clock() {
        return clock;
    }

    void fetched(int bytes, boolean backlog, long throttledBytes) {
        fetchedBytes.add(bytes);
        if (backlog) {
            throttle.spend(throttledBytes, System.nanoTime());
            firstCopies.fetched(bytes);
        }
    }

    void arrived(long bytes) {
        arrivedBytes.add(bytes);
    }

    /** All that its feeds have read from the line. */
    public long arrivedBytes() {
        return arrivedBytes.sum();
    }

    public FirstCopies firstCopies() {
        return firstCopies;
    }

    public long fetchedBytes() {
        return fetchedBytes.sum();
    }
}
