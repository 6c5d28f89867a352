package io.twinlog.agent.receipts;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Health;
import io.twinlog.agent.broker.Leases;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Protections;
import io.twinlog.agent.broker.Protections.Holding;
import io.twinlog.agent.broker.Writes;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.fence.Acknowledgements;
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
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a synchronous link's writes from Kafka for as long as its {@link Pushback} says. Kafka gets nothing more from such a
 * write's connection meanwhile, so the order stays.
 */
final class PacedWrites {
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

    /** Weak, since an earlier interceptor may answer one. */
    private final Map<Request, String> resumed = Collections.synchronizedMap(new WeakHashMap<>());

    private final AtomicLong heldBytes = new AtomicLong();

    private @Nullable Loop resumer;

    private static final class OfLink {
        final Pushback<TopicPartition, Request> pushback = new Pushback<>(System.nanoTime());
        volatile long slowUntilNanos = System.nanoTime();
        volatile boolean letGo;
        long toldNanos = System.nanoTime();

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
        broker.requests().before(ApiKeys.PRODUCE, this::holds);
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

    private boolean holds(Request request) {
        LinkView view = broker.view();
        Map<String, Map<TopicPartition, Integer>> byLink = new HashMap<>();
        for (var topic : produce(request).data().topicData()) {
            String name = Acknowledgements.topicName(view, topic.name(), topic.topicId());
            Link link = view.linkOfTopic(name);
            if (link != null && paces(link) && !link.spec().isJoining(name)) {
                Map<TopicPartition, Integer> bytes = byLink.computeIfAbsent(link.name(), first -> new HashMap<>());
                topic.partitionData()
                        .forEach(part -> bytes.put(
                                new TopicPartition(name, part.index()),
                                part.records() == null ? 0 : part.records().sizeInBytes()));
            }
        }
        // A request that has waited comes here again, and goes on with the links after the one that admitted it.
        String passed = resumed.remove(request);
        for (String name : new TreeSet<>(byLink.keySet()).tailSet(passed == null ? "" : passed, false)) {
            OfLink known = links.computeIfAbsent(name, first -> new OfLink());
            // Once it waits, another thread may take its records.
            boolean watched = isAnswered(request) && Writes.producerId(produce(request)) < 0;
            if (!isInFirstCopy(view, view.link(name))
                    && !known.pushback.admits(request, byLink.getOrDefault(name, Map.of()))) {
                began(name, request, watched);
                return true;
            }
        }
        return false;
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

    private void began(String link, Request request, boolean watched) {
        OfLink known = links.get(link);
        // If its client gave up and sent it again, it would be stored twice.
        if (watched && known != null) {
            Pipelining.watch(
                    broker.requests().apis().requestChannel(),
                    request,
                    () -> known.pushback.withdraw(request::equals).forEach(left -> drop(left, Duration.ZERO)));
        }
        if (heldBytes.addAndGet(request.sizeInBytes()) > MOST_HELD_BYTES && known != null) {
            for (Request excess : known.pushback.withdraw(request::equals)) {
                if (isAnswered(excess)) {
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
            Pushback<TopicPartition, Request> pushback = each.getValue().pushback;
            List<Request> admitted = link != null && paces(link)
                    ? review(link, each.getValue(), awakeNanos)
                    : pushback.withdraw(request -> true);
            List<Request> overdue = pushback.withdraw(PacedWrites::isOverdue);
            if (!overdue.isEmpty() || admitted.stream().anyMatch(request -> age(request) > NOTABLE.toNanos())) {
                noteSlowing(each.getKey(), each.getValue());
            }
            admitted.forEach(request -> resume(each.getKey(), request));
            overdue.forEach(request -> drop(request, Duration.ZERO));
            waits |= pushback.holdsAny();
        }
        return waits;
    }

    private List<Request> review(Link link, OfLink known, long awakeNanos) {
        Pushback<TopicPartition, Request> pushback = known.pushback;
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
        List<Request> admitted = pushback.review(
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

    private Done hear(TellArrears call) {
        OfLink known = links.get(call.link());
        if (known != null) {
            known.pushback.heard(call.broker(), call.arrears(), System.nanoTime());
        }
        return Done.DONE;
    }

    /** Its answer would come after its client has sent it again. */
    private static boolean isOverdue(Request request) {
        long usefulNanos = Duration.ofMillis(produce(request).timeout()).toNanos() / 3 * 2;
        return isAnswered(request) && age(request) > Math.max(NOTABLE.toNanos(), usefulNanos);
    }

    private void resume(String link, Request request) {
        heldBytes.addAndGet(-request.sizeInBytes());
        resumed.put(request, link);
        resumer().execute(() -> broker.requests().resume(request));
    }

    /** After an error the writes behind it would overtake it. On a new connection the client begins with this one. */
    private void drop(Request request, Duration after) {
        heldBytes.addAndGet(-request.sizeInBytes());
        produce(request).clearPartitionRecords();
        resumer()
                .schedule(
                        after,
                        () -> Pipelining.turnOf(request)
                                .thenRun(() -> broker.requests()
                                        .apis()
                                        .requestChannel()
                                        .closeConnection(request, Map.of())));
    }

    /** A thread of its own, since Kafka's queue of requests may block it. */
    private synchronized Loop resumer() {
        if (resumer == null) {
            resumer = broker.threads().loop("paced-writes");
        }
        return resumer;
    }

    private void noteSlowing(String link, OfLink known) {
        if (!known.slows()) {
            LOG.warn("Link {} slows its producers on this broker, since they write more than the standby copies", link);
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
        } else if (known != null && known.slows()) {
            report.problems()
                    .add(
                            new Problem(
                                    "producers-slowed",
                                    false,
                                    "Producers are held back, so that the standby can catch up or keep up.",
                                    "Widen the line, or run 'twinlog link alter --mode async' to give up the protection instead."));
        }
    }

    private static boolean isAnswered(Request request) {
        return produce(request).acks() != 0;
    }

    private static long age(Request request) {
        return System.nanoTime() - request.startTimeNanos();
    }

    private static ProduceRequest produce(Request request) {
        return request.body(ProduceRequest.class);
    }
}
