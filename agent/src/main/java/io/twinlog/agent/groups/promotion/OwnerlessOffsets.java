package io.twinlog.agent.groups.promotion;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.groups.coordinator.Coordinator;
import io.twinlog.agent.groups.coordinator.OpenOffsets;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.agent.log.Losses;
import io.twinlog.agent.producers.HangingTransactions;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.groups.GroupAccess;
import io.twinlog.core.link.Link;
import io.twinlog.core.report.AbortedTransaction;
import io.twinlog.core.report.Suffix;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.requests.TransactionResult;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the open offsets that crossed a lossless failover without their transaction. One that began before a link of some
 * topics is not stored as the link's, so no coordinator here would ever end them, and their group could not start.
 * Nor would any end those that were hanging on the old writer already. For one thread.
 */
public final class OwnerlessOffsets {
    private static final Logger LOG = LoggerFactory.getLogger(OwnerlessOffsets.class);

    private final Broker broker;
    private final EndingOffsets ending;

    /** Only what stays open from one sweep to the next is worth asking every broker about. */
    private Set<AbortedTransaction> seen = Set.of();

    public OwnerlessOffsets(Broker broker, EndingOffsets ending) {
        this.ending = ending;
        this.broker = broker;
    }

    /** Blocks. A coordinator that fails is swept the next time. */
    public void sweep(List<Coordinator> coordinators) {
        Set<AbortedTransaction> before = seen;
        seen = new HashSet<>();
        for (Coordinator coordinator : coordinators) {
            Link link = coordinator.link(broker.view());
            if (link == null || !coordinator.endsByAborting(link)) {
                continue;
            }
            try {
                List<AbortedTransaction> open = open(coordinator);
                seen.addAll(open);
                endHanging(coordinator, link, open, before);
                List<AbortedTransaction> old =
                        open.stream().filter(before::contains).toList();
                if (!old.isEmpty() && !link.spec().coversAll()) {
                    abort(
                            coordinator,
                            Futures.await(
                                    broker.service(HangingTransactions.class).strangers(link, old)));
                }
            } catch (NoAnswer | ApiException e) {
                LOG.debug("Could not look for offsets without a transaction: {}", e.getMessage());
            }
        }
    }

    /** Their producers can add no offsets from the first sweep on, so a later sweep's marker ends no others. */
    private void endHanging(
            Coordinator coordinator, Link link, List<AbortedTransaction> open, Set<AbortedTransaction> before) {
        List<AbortedTransaction> crossed = coordinator.read(shard -> open.stream()
                .filter(one -> shard.precedesMark(one.firstOffset()))
                .toList());
        crossed.forEach(one -> ending.kept(one.partition(), one.producerId(), (short) one.producerEpoch()));
        List<AbortedTransaction> old = crossed.stream().filter(before::contains).toList();
        if (old.isEmpty()) {
            return;
        }
        broker.service(HangingTransactions.class).hangingOffsets(link, old).forEach((one, committed) -> {
            OpenOffsets.end(
                    coordinator,
                    producer -> producer.producerId() == one.producerId()
                            && producer.producerEpoch() == one.producerEpoch()
                            && producer.currentTxnStartOffset() == one.firstOffset(),
                    TransactionResult.forId(committed));
            LOG.warn("{} {}, which no coordinator would have ended", committed ? "Committed" : "Aborted", one);
            if (!committed) {
                Suffix first = new Suffix(one.topic(), one.partition(), one.firstOffset(), one.firstOffset() + 1);
                Losses.record(broker, link, Losses.Kind.HANGING, List.of(first), List.of(one));
            }
        });
    }

    private static List<AbortedTransaction> open(Coordinator coordinator) {
        Set<Long> linked = coordinator.read(OwnerlessOffsets::openProducers);
        TopicPartition log = coordinator.log().topicPartition();
        return coordinator.log().activeProducers().stream()
                .filter(producer -> linked.contains(producer.producerId()) && producer.currentTxnStartOffset() >= 0)
                .map(producer -> new AbortedTransaction(
                        producer.producerId(),
                        producer.producerEpoch(),
                        log.topic(),
                        log.partition(),
                        producer.currentTxnStartOffset()))
                .toList();
    }

    static Set<Long> openProducers(Shard shard) {
        return shard.access() == GroupAccess.OPEN ? shard.openProducers() : Set.of();
    }

    private static void abort(Coordinator coordinator, Set<Long> strangers) {
        if (!strangers.isEmpty()) {
            LOG.warn("Aborting the offsets of producers {}, which no transaction coordinator knows", strangers);
            OpenOffsets.abortAll(
                    coordinator, (shard, records) -> shard.access() == GroupAccess.OPEN ? strangers : Set.of());
        }
    }
}
