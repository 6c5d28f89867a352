package io.twinlog.agent.clone;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.History;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.call.CallServer;
import io.twinlog.agent.call.Caller;
import io.twinlog.agent.clone.CloneCalls.RemoveClone;
import io.twinlog.agent.clone.CloneCalls.Review;
import io.twinlog.agent.clone.CloneCalls.ReviewClone;
import io.twinlog.agent.clone.CloneCalls.Tally;
import io.twinlog.agent.clone.CloneCalls.TallyClone;
import io.twinlog.client.CloneFolder;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Loop;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.Rehearsals.DiscardRehearsal;
import io.twinlog.core.call.Rehearsals.ReportRehearsal;
import io.twinlog.core.call.Rehearsals.StartRehearsal;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkStatus;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.HistoryLimits;
import io.twinlog.core.report.RehearsalReport;
import io.twinlog.core.report.RehearsalReport.Activity;
import io.twinlog.core.report.RehearsalReport.Ending;
import io.twinlog.core.report.RehearsalReport.GroupRun;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The driver's side of rehearsals. The history is their only record, so that no state of a link knows of them. */
final class RehearsalOrders {
    static final Duration STEP_LIMIT = Duration.ofSeconds(90);

    private static final String KIND = "rehearsal";
    private static final Duration LONGEST = Duration.ofDays(7);

    private final Broker broker;
    private final Loop clock;

    RehearsalOrders(Broker broker, Loop clock) {
        this.broker = broker;
        this.clock = clock;
    }

    void serve(CallServer calls) {
        calls.serveOnDriver(StartRehearsal.class, Access.OPERATE, this::start);
        calls.serveOnDriver(ReportRehearsal.class, Access.READ, (call, caller) -> report(find(call.link(), call.id())));
        calls.serveOnDriver(DiscardRehearsal.class, Access.OPERATE, this::discard);
        calls.serveOnDriver(ReviewClone.class, Access.NODE, (call, caller) -> review(call));
    }

    private synchronized RehearsalReport start(StartRehearsal order, Caller caller) throws InterruptedException {
        Link link = chosen(order.link());
        if (order.expireAfterMs() <= 0 || order.expireAfterMs() > LONGEST.toMillis()) {
            throw new Refusal(
                    "A rehearsal lasts %d hours at most; give a shorter --expire-after.".formatted(LONGEST.toHours()));
        }
        if (order.portOffset() <= 0 || order.portOffset() > Character.MAX_VALUE) {
            throw new Refusal("The clone needs ports of its own; give a --port-offset from 1 to 65535.");
        }
        if (link.phase().writerSide()) {
            throw new Refusal("This cluster writes link " + link.name() + "; start the rehearsal on the standby.");
        }
        recordedOfAll().filter(other -> other.ending() == null).findAny().ifPresent(other -> {
            throw new Refusal("Rehearsal %s of link %s is running; end it with 'twinlog rehearsal discard'."
                    .formatted(other.start().id(), other.start().link()));
        });
        LinkStatus status = broker.network().await(Address.DRIVER, new Operator.Status(link.name()), STEP_LIMIT);
        if (!status.promotable()) {
            throw new Refusal(
                    "This standby could not be promoted now, so there is nothing to rehearse; see 'twinlog check'.");
        }
        if (status.phase() != Phase.FOLLOWING) {
            throw new Refusal("This standby is still rejoining after a switchover; wait until 'twinlog check' passes.");
        }
        Map<Link, LinkStatus> statuses = new LinkedHashMap<>(Map.of(link, status));
        for (Link other : broker.view().neighbours(link)) {
            LinkStatus its = broker.network().await(Address.DRIVER, new Operator.Status(other.name()), STEP_LIMIT);
            if (its.promotable() && its.phase() == Phase.FOLLOWING) {
                statuses.put(other, its);
            }
        }
        long nowMs = clock.wallMillis();
        String id = CloneFolder.time(nowMs).replaceAll("[-:]", "");
        try {
            var start = new CloneRounds(broker, link, id, order).run(caller.principal(), statuses, nowMs);
            return record(new RehearsalReport(start, Activity.NONE, null, List.of()));
        } catch (NoAnswer | Refusal e) {
            askEach(broker.liveBrokers(), new RemoveClone(id));
            throw e instanceof Refusal
                    ? e
                    : new Refusal(
                            "The clone could not be made (" + e.getMessage() + "); remove the cause and try again.");
        }
    }

    /** No name is needed where one clone would have all that this cluster copies. */
    private Link chosen(@Nullable String name) {
        LinkView view = broker.view();
        List<Link> copied =
                view.links().stream().filter(link -> !link.phase().writerSide()).toList();
        return name == null
                        && !copied.isEmpty()
                        && view.neighbours(copied.get(0)).containsAll(copied.subList(1, copied.size()))
                ? copied.get(0)
                : view.chosen(name);
    }

    private synchronized RehearsalReport discard(DiscardRehearsal order, Caller caller) {
        RehearsalReport last = find(order.link(), null);
        try {
            return last.ending() != null
                    ? last
                    : end(
                            last,
                            new Ending(
                                    CloneFolder.time(clock.wallMillis()), caller.principal() + " discarded it", false));
        } catch (NoAnswer e) {
            throw new Refusal(
                    "The clone was told to stop, but this cluster's history could not take the report, as when a broker is down; that follows by itself, and 'twinlog rehearsal report' then shows it.");
        }
    }

    /** It waits for a start that is under way. So a part that the history does not know is left over. */
    private synchronized Review review(ReviewClone part) {
        Optional<RehearsalReport> running = recorded(part.link())
                .filter(each -> each.start().id().equals(part.id()) && each.ending() == null)
                .findAny();
        Ending ending = part.ending();
        if (ending != null) {
            running.ifPresent(report -> end(report, ending));
        }
        return new Review(running.isPresent() && ending == null);
    }

    private RehearsalReport report(RehearsalReport stored) {
        if (stored.ending() != null) {
            return stored;
        }
        RehearsalReport counted = count(stored.start(), null);
        // It may have ended meanwhile, and the parts be gone.
        RehearsalReport now = find(stored.start().link(), stored.start().id());
        return now.ending() == null ? counted : now;
    }

    private RehearsalReport end(RehearsalReport running, Ending ending) {
        RehearsalReport ended = record(count(running.start(), ending));
        askEach(broker.liveBrokers(), new RemoveClone(running.start().id()));
        return ended;
    }

    private RehearsalReport count(RehearsalReport.Start start, @Nullable Ending ending) {
        List<Integer> all =
                start.nodes().stream().map(RehearsalReport.Node::broker).toList();
        Map<Integer, Tally> tallies = askEach(
                all.stream().filter(broker.liveBrokers()::contains).toList(), new TallyClone(start.id(), ending));
        // A topic that was made on the clone may have several replicas.
        Map<TopicPartition, Long> byPartition = new HashMap<>();
        tallies.values()
                .forEach(tally -> tally.written()
                        .forEach((topic, partitions) -> partitions.forEach((index, count) ->
                                byPartition.merge(new TopicPartition(topic, index), count, Math::max))));
        Map<String, Long> written = new TreeMap<>();
        byPartition.forEach((partition, count) -> written.merge(partition.topic(), count, Long::sum));
        Activity activity = new Activity(
                tallies.entrySet().stream()
                        .filter(tally -> tally.getValue().served())
                        .map(Map.Entry::getKey)
                        .toList(),
                all.stream().filter(id -> !tallies.containsKey(id)).toList(),
                written,
                tallies.values().stream()
                        .flatMap(tally -> tally.deleted().stream())
                        .distinct()
                        .sorted()
                        .toList(),
                tallies.values().stream()
                        .flatMap(tally -> tally.groups().stream())
                        .sorted(Comparator.comparing(GroupRun::group).thenComparing(GroupRun::topic))
                        .toList());
        Ending worst = ending == null
                ? null
                : tallies.values().stream()
                        .map(Tally::ending)
                        .filter(Objects::nonNull)
                        .filter(Ending::voided)
                        .findAny()
                        .orElse(ending);
        return new RehearsalReport(start, activity, worst, meanwhile(start));
    }

    private List<String> meanwhile(RehearsalReport.Start start) {
        return broker.service(History.class).events(start.link(), "").stream()
                .filter(event -> event.rehearsal() == null
                        && event.timeMs() >= Instant.parse(start.startedAt()).toEpochMilli())
                .limit(HistoryLimits.FLIPS)
                .map(event -> CloneFolder.time(event.timeMs()) + " " + event.summary())
                .toList();
    }

    /** The answers that came. A broker that is away ends its own part, and asks when it is back. */
    private <R> Map<Integer, R> askEach(Collection<Integer> brokers, Call<R> call) {
        Map<Integer, R> answers = new ConcurrentSkipListMap<>();
        Futures.await(Futures.all(brokers.stream()
                .map(id -> broker.network()
                        .call(new Address.Broker(id), call, STEP_LIMIT)
                        .thenAccept(answer -> answers.put(id, answer))
                        .handle((answered, silent) -> Done.DONE))
                .toList()));
        return answers;
    }

    private RehearsalReport record(RehearsalReport report) {
        RehearsalReport.Start start = report.start();
        Ending ending = report.ending();
        String summary = "Rehearsal %s, ordered by %s, %s."
                .formatted(
                        start.id(),
                        start.orderedBy(),
                        ending == null
                                ? "runs until " + start.expiresAt()
                                : (ending.voided() ? "became void at " : "ended at ") + ending.endedAt() + ": "
                                        + ending.reason());
        Futures.await(broker.service(History.class)
                .record(new Event(
                        KIND + "-" + start.id(),
                        Instant.parse(start.startedAt()).toEpochMilli(),
                        start.link(),
                        start.generation(),
                        KIND,
                        summary,
                        List.of(),
                        null,
                        List.of(),
                        null,
                        report)));
        return report;
    }

    /** A link that was deleted is still found by its name. */
    private RehearsalReport find(@Nullable String link, @Nullable String id) {
        String name = link == null ? linkOfLatest(id) : link;
        return recorded(name)
                .filter(each -> id == null || each.start().id().equals(id))
                .reduce((earlier, later) -> later)
                .orElseThrow(() -> new Refusal(
                        "This cluster has had no %srehearsal of link %s; 'twinlog history' lists them, and 'twinlog rehearsal start' on the standby starts one."
                                .formatted(id == null ? "" : "such ", name)));
    }

    /** Only one runs at a time, whatever its link. */
    private String linkOfLatest(@Nullable String id) {
        return recordedOfAll()
                .filter(each -> id == null || each.start().id().equals(id))
                .max(Comparator.comparing((RehearsalReport each) -> each.ending() == null)
                        .thenComparing(each -> each.start().id()))
                .map(each -> each.start().link())
                .orElseGet(() -> broker.view().chosen(null).name());
    }

    private Stream<RehearsalReport> recordedOfAll() {
        return broker.links().stream().flatMap(any -> recorded(any.name()));
    }

    private Stream<RehearsalReport> recorded(String link) {
        return broker.service(History.class).events(link, KIND).stream()
                .map(Event::rehearsal)
                .filter(Objects::nonNull);
    }
}
