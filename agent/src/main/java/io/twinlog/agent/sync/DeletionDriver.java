package io.twinlog.agent.sync;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.controller.ControllerCalls;
import io.twinlog.agent.fence.StoredDeletions;
import io.twinlog.agent.log.Attachments;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import io.twinlog.core.store.Json;
import io.twinlog.core.sync.Deletion;
import io.twinlog.core.sync.Leaving;
import io.twinlog.core.sync.TopicSpec;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the writer's driver: carries out the stored {@link Deletion}s, in batches. The topics are brought to a recovery point,
 * and their deletion is decided. The standby then sets its copies aside, and the writer's go last. Where the standby lacked
 * a part, the writer sets its own copy aside too. Every step may be repeated, by any broker.
 */
final class DeletionDriver {
    private static final Logger LOG = LoggerFactory.getLogger(DeletionDriver.class);

    /** Within the 30 s for which Kafka's clients wait by default. */
    static final Duration PATIENCE = Duration.ofSeconds(20);

    /** The standby must set all that are decided aside within the time that a change may wait. */
    private static final int BATCH_TOPICS = 50;

    private static final int BATCHES = 4;
    private static final Duration RETRY_PAUSE = Duration.ofMillis(250);

    private final Broker broker;
    private final LocalMetadata metadata;
    private final LeavingCalls calls;
    private final Confirmations confirmations;
    private final DeletedCopies copies;
    private final EarlyDeletions early;
    private final Set<Work> running = ConcurrentHashMap.newKeySet();

    private record Work(String link, Set<String> keys) {}

    DeletionDriver(
            Broker broker,
            LocalMetadata metadata,
            LeavingCalls calls,
            Confirmations confirmations,
            DeletedCopies copies,
            EarlyDeletions early) {
        this.broker = broker;
        this.metadata = metadata;
        this.calls = calls;
        this.confirmations = confirmations;
        this.copies = copies;
        this.early = early;
    }

    /** Begins what is due. Does not block. */
    synchronized void tend() {
        LinkView view = metadata.seen().view();
        for (Link link : broker.isDriver() && broker.isCurrent(view) ? view.links() : List.<Link>of()) {
            List<Work> begun = running.stream()
                    .filter(work -> work.link().equals(link.name()))
                    .toList();
            List<Deletion> due = StoredDeletions.of(view, link).stream()
                    .filter(each -> isDue(link, each)
                            && begun.stream().noneMatch(work -> work.keys().contains(each.key())))
                    .sorted(Comparator.comparing(Deletion::decided).reversed())
                    .limit(BATCH_TOPICS)
                    .toList();
            if (!due.isEmpty() && begun.size() < BATCHES) {
                begin(
                        link,
                        due.stream()
                                .filter(each -> each.decided() == due.get(0).decided())
                                .toList());
            }
        }
    }

    /** An old writer keeps them until it has rejoined, since they tell why the new one lacks a topic. */
    private static boolean isDue(Link link, Deletion deletion) {
        return link.phase() == Phase.WRITING
                || link.phase() == Phase.FOLLOWING
                || (link.phase() == Phase.FENCED && deletion.decided());
    }

    private void begin(Link link, List<Deletion> batch) {
        Work work = new Work(link.name(), batch.stream().map(Deletion::key).collect(Collectors.toSet()));
        running.add(work);
        try {
            broker.threads().workers().execute(() -> run(work));
        } catch (RejectedExecutionException busy) {
            running.remove(work);
        }
    }

    private void run(Work work) {
        try {
            step(work, (link, each) -> !isLive(link, each), this::forget);
            step(work, (link, each) -> isLive(link, each) && !each.decided(), this::decide);
            step(work, (link, each) -> isLive(link, each) && each.decided(), this::finish);
        } catch (NoAnswer | Refusal e) {
            LOG.info("A deletion of topics is tried again: link={} cause=\"{}\"", work.link(), e.getMessage());
            LockSupport.parkNanos(RETRY_PAUSE.toNanos());
        } finally {
            running.remove(work);
        }
    }

    private void step(Work work, BiPredicate<Link, Deletion> chosen, BiConsumer<Link, List<Deletion>> action) {
        LinkView view = metadata.seen().view();
        Link link = view.chosen(work.link());
        List<Deletion> some = StoredDeletions.of(view, link).stream()
                .filter(each -> work.keys().contains(each.key()) && isDue(link, each) && chosen.test(link, each))
                .toList();
        if (!some.isEmpty()) {
            action.accept(link, some);
        }
    }

    private boolean isLive(Link link, Deletion deletion) {
        return deletion.countsIn(link)
                && metadata.topic(deletion.topic())
                        .filter(topic -> link.spec().coversTopic(topic.name()))
                        .isPresent();
    }

    private void forget(Link link, List<Deletion> deletions) {
        store(link, deletions.stream().collect(Collectors.toMap(Deletion::key, each -> "")));
    }

    private void decide(Link link, List<Deletion> ordered) {
        List<TopicSpec> topics = topics(ordered);
        Leaving.Outcome outcome = Leaving.run(calls.pair(link, ids(topics)), Orphans.partitions(topics), PATIENCE);
        List<TopicSpec> restless = topics.stream()
                .filter(topic -> outcome.ends().offsetsOf(topic) == null)
                .toList();
        Map<String, String> decisions = new HashMap<>();
        // The standby was not asked if one topic did not come to rest, so the others get another turn.
        List<TopicSpec> leaving = restless.isEmpty() ? topics : restless;
        for (TopicSpec topic : leaving) {
            Deletion decided = Deletion.ordered(link, topic.id())
                    .decide(outcome.covered() ? outcome.ends().offsetsOf(topic) : null);
            boolean safe = outcome.covered() || ControllerCalls.Rename.fits(topic.partitions());
            decisions.put(decided.key(), safe ? Json.write(decided) : "");
        }
        Link now = latest(link);
        if (now.phase() == Phase.WRITING) {
            early.note(now, outcome.covered() ? List.of() : leaving);
            store(now, decisions);
        }
    }

    private void finish(Link link, List<Deletion> decided) {
        if (!confirmations.await(link)) {
            throw new NoAnswer("the standby has not set its copies aside");
        }
        List<TopicSpec> topics = topics(decided);
        // A hold may have run out before the decision was stored, and let more records in.
        Leaving.Ends ends = calls.pair(link, ids(topics)).hold(Leaving.Stage.CLOSED);
        List<TopicSpec> lacking = topics.stream()
                .filter(topic -> ends.offsetsOf(topic) == null
                        || !decided.contains(Deletion.ordered(link, topic.id()).decide(ends.offsetsOf(topic))))
                .toList();
        if (!lacking.isEmpty()) {
            early.note(latest(link), lacking);
            copies.keepOwn(latest(link), lacking, ends.marks(), topic -> ends.offsetsOf(topic) != null);
        }
        metadata.change(new ControllerCalls.FinishDeletions(latest(link).at(), List.copyOf(ids(topics))));
    }

    /** A link may degrade while a step waits. */
    private Link latest(Link link) {
        Link now = metadata.seen().view().link(link.name());
        if (now == null
                || !now.spec().id().equals(link.spec().id())
                || now.generation() != link.generation()
                || !now.state().inOffice()) {
            throw new NoAnswer("link " + link.name() + " has moved on");
        }
        return now;
    }

    private void store(Link link, Map<String, String> changes) {
        Attachments.store(broker, link, changes);
        metadata.current();
    }

    private List<TopicSpec> topics(List<Deletion> deletions) {
        return deletions.stream()
                .flatMap(each -> metadata.topic(each.topic()).stream())
                .map(topic -> LocalMetadata.describe(metadata.seen().image(), topic))
                .toList();
    }

    private static Set<UUID> ids(List<TopicSpec> topics) {
        return topics.stream().map(TopicSpec::id).collect(Collectors.toSet());
    }
}
