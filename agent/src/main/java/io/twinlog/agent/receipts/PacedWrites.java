package io.twinlog.agent.receipts;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Health;
import io.twinlog.agent.broker.Leases;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Protections;
import io.twinlog.agent.broker.Protections.Holding;
import io.twinlog.agent.broker.Write;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.network.Pipelining;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Loop;
import io.twinlog.core.link.FirstCopy;
import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Protection;
import io.twinlog.core.receipts.Arrears.TellArrears;
import io.twinlog.core.receipts.DrainLogs;
import io.twinlog.core.receipts.Flow;
import io.twinlog.core.receipts.Pushback;
import io.twinlog.core.report.Problem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import kafka.network.RequestChannel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a synchronous link's writes from Kafka for as long as its {@link Pushback} says. Kafka gets nothing more from such a
 * write's connection meanwhile, so the order stays.
 */
public final class PacedWrites {
    static final String SLOWED = Problem.PRODUCERS_SLOWED;

    private static final Logger LOG = LoggerFactory.getLogger(PacedWrites.class);
    private static final long MOST_HELD_BYTES = Runtime.getRuntime().maxMemory() / 8;
    private static final Duration NOTABLE = Duration.ofSeconds(1);
    private static final Duration REPORTED_FOR = Duration.ofSeconds(15);

    /** Keeps a client whose write found no room in memory from sending it again at once. */
    private static final Duration REST = Duration.ofSeconds(5);

    private static final Duration TELLING = Duration.ofSeconds(2);

    private final Broker broker;
    private final Protections protections;
    private final Leases leases;
    private final Ledgers ledgers;
    private final Runnable onWait;
    private final Map<String, OfLink> links = new ConcurrentHashMap<>();

    private final ImpatientClients impatient = new ImpatientClients();
    private final AtomicLong heldBytes = new AtomicLong();

    private @Nullable Loop resumer;

    private record Inherited(int generation, Map<TopicPartition, Double> crossed) {}

    private static final class OfLink {
        final Pushback<TopicPartition, Write> pushback = new Pushback<>(System.nanoTime());
        volatile long slowUntilNanos = System.nanoTime();
        volatile boolean forOwnFollowers;
        volatile boolean letGo;
        final AtomicReference<@Nullable Inherited> inherited = new AtomicReference<>();
        long toldNanos = System.nanoTime();

        /** At the first write, so that nothing of it fades during the promotion. */
        void takeInherited(@Nullable Link link) {
            Inherited left = inherited.get() == null ? null : inherited.getAndSet(null);
            if (left != null && link != null && link.generation() == left.generation()) {
                pushback.inherit(left.crossed(), System.nanoTime());
            }
        }

        boolean slows() {
            return slowUntilNanos - System.nanoTime() > 0;
        }
    }

    /** @param onWait must bring a review soon */
    PacedWrites(Broker broker, Protections protections, Leases leases, Ledgers ledgers, Runnable onWait) {
        this.broker = broker;
        this.protections = protections;
        this.leases = leases;
        this.ledgers = ledgers;
        this.onWait = onWait;
        broker.provide(PacedWrites.class, this);
        broker.health().register(this::report);
        broker.calls().serve(TellArrears.class, Access.NODE, (call, caller) -> hear(call));
        broker.calls().serve(DrainLogs.class, Access.NODE, (call, caller) -> drain(call));
    }

    /** Otherwise a write goes to Kafka at once: it is either refused there, or waits for nobody. */
    private boolean paces(Link link) {
        boolean mayReturn =
                !link.spec().paused() && !link.state().disarmed() && link.spec().throttleBytesPerSecond() == 0;
        return link.spec().synchronous()
                && link.phase() == Phase.WRITING
                && (mayReturn || !link.state().protection().degraded())
                && leases.holds(link);
    }

    /** True if it waits. It then arrives again, and goes on with the links after the one that admitted it. */
    public boolean holds(Write write) {
        LinkView view = broker.view();
        NavigableMap<String, Map<TopicPartition, Integer>> byLink = new TreeMap<>();
        for (Write.Topic topic : write.topics()) {
            Link link = topic.link();
            if (link != null && paces(link) && !link.spec().isJoining(topic.name())) {
                byLink.computeIfAbsent(link.name(), first -> new HashMap<>()).putAll(topic.bytes());
            }
        }
        for (var each : byLink.tailMap(write.pacedUpTo(), false).entrySet()) {
            OfLink known = links.computeIfAbsent(each.getKey(), first -> new OfLink());
            known.takeInherited(view.link(each.getKey()));
            if (!isInFirstCopy(view, view.link(each.getKey()))
                    && !known.pushback.admits(write, each.getValue(), impatient.deadlineNanos(write))) {
                began(each.getKey(), known, write);
                return true;
            }
        }
        return false;
    }

    /** See {@link Pushback#inherit}. */
    void inherit(Link promoting, Map<TopicPartition, Double> crossed) {
        links.computeIfAbsent(promoting.name(), first -> new OfLink())
                .inherited
                .set(new Inherited(promoting.generation() + 1, crossed));
    }

    /** A first copy must not slow production. Its backlog is still measured, to know when the link may begin to hold. */
    private static boolean isInFirstCopy(LinkView view, @Nullable Link link) {
        if (link == null || !link.state().protection().degraded()) {
            return false;
        }
        return (link.state().protection().equals(Protection.NONE)
                        && view.cuts(link).isEmpty())
                || view.attachment(link.name(), FirstCopy.KEY, FirstCopy.class)
                        .filter(copy -> copy.lasts(link))
                        .isPresent();
    }

    private void began(String link, OfLink known, Write write) {
        if (write.mayBeDoubled()) {
            Pipelining.watch(channel(), write.request(), () -> {
                for (Write left : known.pushback.withdraw(write::equals)) {
                    impatient.hungUpOn(left);
                    drop(left, Duration.ZERO);
                }
            });
        }
        if (heldBytes.addAndGet(write.request().sizeInBytes()) > MOST_HELD_BYTES) {
            for (Write excess : known.pushback.withdraw(write::equals)) {
                if (excess.wantsAnswer()) {
                    drop(excess, REST);
                } else {
                    resume(link, excess);
                }
            }
        }
        onWait.run();
    }

    /** For the thread that observes the ledgers. Returns whether any write waits. */
    boolean review(long awakeNanos) {
        boolean waits = false;
        // A return goes by backlogs, also where nobody writes.
        broker.links().stream()
                .filter(link -> link.state().protection().degraded() && paces(link))
                .forEach(link -> links.computeIfAbsent(link.name(), first -> new OfLink()));
        for (var each : links.entrySet()) {
            Link link = broker.view().link(each.getKey());
            Pushback<TopicPartition, Write> pushback = each.getValue().pushback;
            List<Write> admitted = link != null && paces(link)
                    ? review(link, each.getValue(), awakeNanos)
                    : pushback.withdraw(write -> true);
            List<Write> overdue = pushback.withdraw(PacedWrites::isOverdue);
            if (!overdue.isEmpty() || admitted.stream().anyMatch(write -> age(write) > NOTABLE.toNanos())) {
                noteSlowing(each.getKey(), each.getValue());
            }
            admitted.forEach(write -> resume(each.getKey(), write));
            overdue.forEach(write -> drop(write, Duration.ZERO));
            waits |= pushback.holdsAny();
        }
        return waits;
    }

    private List<Write> review(Link link, OfLink known, long awakeNanos) {
        Pushback<TopicPartition, Write> pushback = known.pushback;
        boolean degraded = protections.holding(link) != Holding.EVERYTHING;
        Map<TopicPartition, Flow.Look> looks = new HashMap<>();
        Set<TopicPartition> uncopied = new HashSet<>();
        Set<TopicPartition> queued = new HashSet<>();
        List<Ledger> busy = new ArrayList<>();
        for (Ledger ledger : ledgers.all()) {
            Flow.Look look =
                    ledger.linkName().equals(link.name()) ? ledger.bytes.look(ledger.receipt()) : Flow.Look.IDLE;
            TopicPartition name = ledger.partition.topicPartition();
            if (!look.equals(Flow.Look.IDLE) && !Internal.isInternal(name.topic())) {
                looks.put(name, look);
                if (degraded && !ledger.isBeingCopied(awakeNanos)) {
                    uncopied.add(name);
                } else {
                    busy.add(ledger);
                }
                if (ledger.isQueued(awakeNanos)) {
                    queued.add(name);
                }
            }
        }
        List<Write> admitted = pushback.review(
                new Pushback.Sight<>(looks, uncopied, queued, degraded), System.nanoTime(), System.currentTimeMillis());
        busy.forEach(ledger -> ledger.measured(pushback.isClose(ledger.partition.topicPartition())));
        boolean letGo = pushback.hasLetGo();
        if (!letGo && !isInFirstCopy(broker.view(), link)) {
            busy.forEach(Ledger::pacesWrites);
        }
        if (letGo && !known.letGo) {
            LOG.warn("Link {} no longer slows its producers on this broker, since that shrank no backlog", link.name());
        }
        known.letGo = letGo;
        tellArrears(link, known);
        return admitted;
    }

    /** The brokers share the line, so each must leave room for another's backlog. */
    private void tellArrears(Link link, OfLink known) {
        if (System.nanoTime() - known.toldNanos < TELLING.toNanos()
                || !link.state().protection().degraded()
                || isInFirstCopy(broker.view(), link)) {
            return;
        }
        known.toldNanos = System.nanoTime();
        known.pushback.arrears().ifPresent(arrears -> {
            TellArrears call = new TellArrears(link.name(), broker.brokerId(), arrears);
            broker.liveBrokers().forEach(id -> broker.network().call(new Address.Broker(id), call, TELLING));
        });
    }

    private DrainLogs.Left drain(DrainLogs call) {
        OfLink known = links.get(call.link());
        Link link = broker.view().link(call.link());
        return known != null && link != null && paces(link)
                ? known.pushback.drain(System.nanoTime())
                : new DrainLogs.Left(0);
    }

    Set<TopicPartition> drained(Link link) {
        OfLink known = links.get(link.name());
        return known == null ? Set.of() : known.pushback.drained(System.nanoTime());
    }

    private Done hear(TellArrears call) {
        OfLink known = links.get(call.link());
        if (known != null) {
            known.pushback.heard(call.broker(), call.arrears(), System.nanoTime());
        }
        return Done.DONE;
    }

    /** Its answer would come after its client has sent it again. */
    private static boolean isOverdue(Write write) {
        long usefulNanos = Duration.ofMillis(write.timeoutMs()).toNanos() / 3 * 2;
        return write.wantsAnswer() && age(write) > Math.max(NOTABLE.toNanos(), usefulNanos);
    }

    private void resume(String link, Write write) {
        heldBytes.addAndGet(-write.request().sizeInBytes());
        write.pacedUpTo(link);
        resumer().execute(() -> broker.requests().resume(write.request()));
    }

    /** After an error the writes behind it would overtake it. On a new connection the client begins with this one. */
    private void drop(Write write, Duration after) {
        Request request = write.request();
        heldBytes.addAndGet(-request.sizeInBytes());
        write.dropRecords();
        Runnable hangUp = () -> channel().closeConnection(request, Map.of());
        resumer().schedule(after, () -> Pipelining.turnOf(request).thenRun(hangUp));
    }

    private RequestChannel channel() {
        return broker.requests().apis().requestChannel();
    }

    /** A thread of its own, since Kafka's queue of requests may block it. */
    private synchronized Loop resumer() {
        if (resumer == null) {
            resumer = broker.threads().loop("paced-writes");
        }
        return resumer;
    }

    private void noteSlowing(String link, OfLink known) {
        known.forOwnFollowers = ledgers.all().stream()
                        .filter(ledger -> ledger.linkName().equals(link))
                        .mapToLong(ledger -> ledger.unreplicated() - ledger.uncopied())
                        .sum()
                > 0;
        if (!known.slows()) {
            LOG.warn(
                    "Link {} slows its producers on this broker, since they write more than {}",
                    link,
                    known.forOwnFollowers ? "its own followers copy" : "the standby copies");
        }
        known.slowUntilNanos = System.nanoTime() + REPORTED_FOR.toNanos();
    }

    private void report(Link link, Health.Report report) {
        OfLink known = links.get(link.name());
        if (known != null && known.letGo && link.state().protection().degraded() && paces(link)) {
            report.problems()
                    .add(
                            new Problem(
                                    "not-catching-up",
                                    false,
                                    "The standby's backlog did not shrink while producers were held back, so they no longer are."
                                            + " The link stays degraded, and tries again every five minutes.",
                                    "Find the partitions that are behind with 'twinlog status', and mend their brokers or the line."));
        } else if (known != null && known.slows() && known.forOwnFollowers) {
            report.problems()
                    .add(new Problem(
                            SLOWED,
                            false,
                            "Producers are held back, since the writer's own followers are seconds behind.",
                            "Find the writer's slow broker with 'twinlog status --by broker'."));
        } else if (known != null && known.slows()) {
            report.problems()
                    .add(
                            new Problem(
                                    SLOWED,
                                    false,
                                    "Producers are held back, so that the standby can catch up or keep up.",
                                    "Widen the line, or run 'twinlog link alter --mode async' to give up the protection instead."));
        }
    }

    private static long age(Write write) {
        return System.nanoTime() - write.request().startTimeNanos();
    }
}
