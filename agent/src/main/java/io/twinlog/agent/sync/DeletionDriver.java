package io.twinlog.agent.sync;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.controller.ControllerCalls;
import io.twinlog.agent.log.Attachments;
import io.twinlog.agent.producers.OutlastingCommits;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Outlasting;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import io.twinlog.core.store.Json;
import io.twinlog.core.sync.Deletion;
import io.twinlog.core.sync.DeletionQueue;
import io.twinlog.core.sync.DeletionSteps;
import io.twinlog.core.sync.Leaving;
import io.twinlog.core.sync.TopicSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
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

/** On the writer's driver: takes the stored {@link Deletion}s through their {@link DeletionSteps}, in batches. */
final class DeletionDriver {
    private static final Logger LOG = LoggerFactory.getLogger(DeletionDriver.class);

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
    private final OutlastingCommits outlasting;
    private final Set<Work> running = ConcurrentHashMap.newKeySet();
    private final Map<String, DeletionQueue> queues = new HashMap<>();

    private record Work(String link, Set<String> keys) {}

    DeletionDriver(
            Broker broker,
            LocalMetadata metadata,
            LeavingCalls calls,
            Confirmations confirmations,
            DeletedCopies copies,
            EarlyDeletions early,
            OutlastingCommits outlasting) {
        this.broker = broker;
        this.metadata = metadata;
        this.calls = calls;
        this.confirmations = confirmations;
        this.copies = copies;
        this.early = early;
        this.outlasting = outlasting;
    }

    /** Begins what is due. Does not block. */
    synchronized void tend() {
        LinkView view = metadata.seen().view();
        queues.keySet().removeIf(name -> view.link(name) == null);
        for (Link link : broker.isDriver() && broker.isCurrent(view) ? view.links() : List.<Link>of()) {
            List<String> queue = queues.computeIfAbsent(link.name(), name -> new DeletionQueue())
                    .update(view.attachmentNames(link.name()));
            List<Work> begun = running.stream()
                    .filter(work -> work.link().equals(link.name()))
                    .toList();
            if (begun.size() >= BATCHES) {
                continue;
            }
            List<Deletion> due = queue.stream()
                    .filter(key -> begun.stream().noneMatch(work -> work.keys().contains(key)))
                    .flatMap(key -> view.attachment(link.name(), key, Deletion.class).stream())
                    .filter(each -> isDue(link, each))
                    .sorted(Comparator.comparing(Deletion::decided).reversed())
                    .limit(BATCH_TOPICS)
                    .toList();
            if (!due.isEmpty()) {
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
            step(
                    work,
                    (link, each) -> isLive(link, each) && !each.decided(),
                    (link, ordered) -> DeletionSteps.decide(new LinkWriter(link), byTopic(ordered)));
            step(
                    work,
                    (link, each) -> isLive(link, each) && each.decided(),
                    (link, decided) -> DeletionSteps.finish(new LinkWriter(link), byTopic(decided)));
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
        List<Deletion> some = work.keys().stream()
                .flatMap(key -> view.attachment(link.name(), key, Deletion.class).stream())
                .filter(each -> isDue(link, each) && chosen.test(link, each))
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
        attach(link, deletions.stream().collect(Collectors.toMap(Deletion::key, each -> "")));
    }

    private final class LinkWriter implements DeletionSteps.Writer {
        private final Link link;

        LinkWriter(Link link) {
            this.link = link;
        }

        @Override
        public Leaving.Pair pair(Collection<TopicSpec> topics) {
            return calls.pair(link, ids(topics));
        }

        @Override
        public Map<String, List<Outlasting.Transaction>> unfinished(Collection<TopicSpec> topics) {
            return outlasting.unfinished(topics.stream().map(TopicSpec::name).collect(Collectors.toSet()));
        }

        @Override
        public void store(Map<TopicSpec, Deletion> decided) {
            Map<String, String> decisions = new HashMap<>();
            List<TopicSpec> uncovered = new ArrayList<>();
            decided.forEach((topic, deletion) -> {
                boolean covered = deletion.coveredOffsets() != null;
                boolean safe = covered || ControllerCalls.Rename.fits(topic.partitions());
                decisions.put(deletion.key(), safe ? Json.write(deletion) : "");
                if (!covered) {
                    uncovered.add(topic);
                }
            });
            Link now = latest(link);
            if (now.phase() == Phase.WRITING) {
                early.note(now, uncovered);
                attach(now, decisions);
            }
        }

        @Override
        public void awaitStandby() {
            if (!confirmations.await(link)) {
                throw new NoAnswer("the standby has not set its copies aside");
            }
        }

        @Override
        public void keepOwn(List<TopicSpec> topics, Leaving.Ends ends) {
            early.note(latest(link), topics);
            copies.keepOwn(latest(link), topics, ends.marks());
        }

        @Override
        public void delete(Collection<TopicSpec> topics) {
            metadata.change(new ControllerCalls.FinishDeletions(latest(link).at(), List.copyOf(ids(topics))));
        }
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

    private void attach(Link link, Map<String, String> changes) {
        Attachments.store(broker, link, changes);
        metadata.current();
    }

    private Map<TopicSpec, Deletion> byTopic(List<Deletion> deletions) {
        Map<TopicSpec, Deletion> all = new HashMap<>();
        deletions.forEach(each -> metadata.topic(each.topic())
                .ifPresent(
                        topic -> all.put(LocalMetadata.describe(metadata.seen().image(), topic), each)));
        return all;
    }

    private static Set<UUID> ids(Collection<TopicSpec> topics) {
        return topics.stream().map(TopicSpec::id).collect(Collectors.toSet());
    }
}
