package io.twinlog.agent.receipts;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Protections;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.call.Ticker;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.source.Shortfalls;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.NoAnswer;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.link.ZeroLoss;
import io.twinlog.core.point.Layout;
import io.twinlog.core.receipts.SendReceipts;
import io.twinlog.core.receipts.Waits;
import io.twinlog.core.receipts.Waits.Need;
import io.twinlog.core.receipts.Waits.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** On the writer: takes in the standby's receipts, and ends the waits for them. */
final class Ledgers {
    private static final Duration REVIEW = Duration.ofMillis(100);
    private static final Duration IDLE_REVIEW = Duration.ofSeconds(10);

    private record Key(String link, TopicPartition partition) {}

    private record Match(NameFilter filter, boolean selected) {}

    private record Oldest(Ledger ledger, long sinceNanos) {}

    private final Broker broker;
    private final Protections protections;
    private final Shortfalls shortfalls;
    private final Map<Key, Ledger> ledgers = new ConcurrentHashMap<>();
    private final Map<String, Match> matches = new ConcurrentHashMap<>();
    private final Ticker ticker;

    Ledgers(Broker broker, Protections protections, Shortfalls shortfalls) {
        this.shortfalls = shortfalls;
        this.broker = broker;
        this.protections = protections;
        ticker = new Ticker(broker.threads().loop("receipts"), REVIEW, IDLE_REVIEW, this::review);
        broker.calls().serve(SendReceipts.class, Access.NODE, (call, caller) -> receive(call));
        protections.onChange(ticker::wake);
    }

    /** What must wait for this link's standby now. */
    ZeroLoss held(Link link) {
        return link.phase().writerSide() ? protections.held(link) : ZeroLoss.NONE;
    }

    /** The link that holds a topic's answers and readers now, if any. */
    @Nullable
    Link holder(String topic) {
        Link link = broker.view().linkOfTopic(topic);
        return link != null && selects(held(link), topic) ? link : null;
    }

    /** Every fetch asks this of each of its partitions, so a pattern is matched once. */
    boolean selects(ZeroLoss zeroLoss, String topic) {
        NameFilter filter = zeroLoss.topics();
        if (filter.include().isEmpty()) {
            return false;
        }
        Match match = matches.get(topic);
        if (match == null || !match.filter().equals(filter)) {
            match = new Match(filter, zeroLoss.selectsTopic(topic));
            matches.put(topic, match);
        }
        return match.selected();
    }

    /** Null unless this broker leads the partition as the link's writer, and has not closed it. */
    @Nullable
    Ledger of(Link link, Partition partition) {
        if (shortfalls.isClosed(link, partition.topicPartition())) {
            return null;
        }
        Key key = new Key(link.name(), partition.topicPartition());
        Ledger known = ledgers.get(key);
        if (known != null && known.partition == partition && known.serves(link)) {
            return known;
        }
        Ledger made = new Ledger(link, partition);
        if (!made.serves(broker.view().link(link.name()))) {
            return null;
        }
        if (known != null) {
            drop(key, known);
        }
        known = ledgers.putIfAbsent(key, made);
        ticker.wake();
        return known == null ? made : known;
    }

    CompletableFuture<Outcome> await(Link link, TopicPartition name, Need need, Duration timeout) {
        Ledger ledger = partition(name).map(local -> of(link, local)).orElse(null);
        return ledger == null
                ? CompletableFuture.completedFuture(Outcome.ABANDONED)
                : ledger.waits.add(need, System.nanoTime(), timeout.toNanos());
    }

    /** It lies beyond all that this broker has acknowledged as the log's leader. */
    long highWatermark(TopicPartition name) {
        var log = broker.server().replicaManager().localLog(name);
        return log.isDefined() ? log.get().highWatermark() : Long.MAX_VALUE;
    }

    /** Before and after Kafka changes leaders, so that no receipt outlasts a truncation here. */
    void leadersChanged(LinkView view) {
        matches.keySet().removeIf(topic -> view.image().topics().getTopic(topic) == null);
        ledgers.forEach((key, ledger) -> {
            if (!ledger.serves(view.link(key.link()))) {
                drop(key, ledger);
            }
        });
        ticker.wake();
    }

    private void drop(Key key, Ledger ledger) {
        ledgers.remove(key, ledger);
        ledger.waits.abandon();
    }

    private Optional<Partition> partition(TopicPartition name) {
        return Logs.partition(broker, name);
    }

    private Done receive(SendReceipts call) {
        LinkView view = broker.view();
        Link link = view.links().stream()
                .filter(each -> each.spec().id().equals(call.linkId())
                        && each.generation() == call.generation()
                        && each.state().inOffice())
                .findFirst()
                .orElseThrow(() -> new NoAnswer("the other cluster does not write generation " + call.generation()));
        List<Partition> readable = new ArrayList<>();
        call.unpack().forEach((id, addressed) -> {
            Ledger ledger = name(view, link, id)
                    .flatMap(this::partition)
                    .filter(local -> local.getLeaderEpoch() == addressed.sourceEpoch())
                    .map(local -> of(link, local))
                    .orElse(null);
            if (ledger != null) {
                ledger.waits.receive(addressed.receipt());
                if (!Layout.isLog(id)) {
                    readable.add(ledger.partition);
                }
            }
        });
        readable.forEach(Partition::tryCompleteDelayedRequests);
        return Done.DONE;
    }

    private static Optional<TopicPartition> name(LinkView view, Link link, PartitionId id) {
        for (Shadow shadow : Shadow.values()) {
            if (Layout.isLog(id, shadow)) {
                return Optional.of(new TopicPartition(shadow.sourceTopic(), id.index()));
            }
        }
        return Optional.ofNullable(view.topic(link, id.topic()))
                .map(topic -> new TopicPartition(topic.name(), id.index()));
    }

    /** Returns whether any link holds answers, or may begin to. */
    private boolean review() {
        LinkView view = broker.view();
        long now = System.nanoTime();
        Map<String, Oldest> oldest = new HashMap<>();
        ledgers.forEach((key, ledger) -> {
            Link link = view.link(key.link());
            if (link == null || !ledger.serves(link)) {
                return;
            }
            if (shortfalls.isClosed(link, key.partition())) {
                // It must not begin a degraded period, after which the failover that it needs would not be lossless.
                drop(key, ledger);
                return;
            }
            ledger.waits.review(held(link), now);
            awaitForReaders(link, ledger, now);
            Long since = ledger.waits.sinceNanos();
            if (since != null) {
                oldest.merge(
                        key.link(),
                        new Oldest(ledger, since),
                        (one, other) -> one.sinceNanos() - other.sinceNanos() <= 0 ? one : other);
            }
        });
        for (Link link : view.links()) {
            Oldest wait = oldest.get(link.name());
            if (wait != null) {
                protections.waited(
                        link,
                        TimeUnit.NANOSECONDS.toMillis(now - wait.sinceNanos()),
                        wait.ledger().partition.topicPartition().toString());
            }
        }
        return !oldest.isEmpty()
                || view.links().stream().anyMatch(link -> held(link).selectsAny());
    }

    /** Readers wait too, also for records whose writers do not. */
    private void awaitForReaders(Link link, Ledger ledger, long nowNanos) {
        String topic = ledger.partition.topic();
        Waits waits = ledger.waits;
        if (waits.sinceNanos() == null && link.equals(holder(topic))) {
            long end = highWatermark(ledger.partition.topicPartition());
            waits.add(new Need(held -> held.selectsTopic(topic), receipt -> receipt.kept() >= end), nowNanos, 0);
        }
    }
}
