package io.twinlog.agent.migration;

import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.migration.Cutover;
import io.twinlog.core.migration.FencePlan;
import io.twinlog.core.migration.Migration;
import io.twinlog.core.migration.SourceRange;
import io.twinlog.core.sync.Names;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.resource.ResourcePattern;
import org.jspecify.annotations.Nullable;

/** The source's part in a cut-over. */
final class PlainSource implements Cutover.Source, AutoCloseable {
    private final SourceCluster cluster;
    private final SourceFence fence;
    private final SourceTransactions transactions;

    PlainSource(SourceCluster cluster) {
        this.cluster = cluster;
        fence = new SourceFence(cluster);
        transactions = new SourceTransactions(cluster);
    }

    @Override
    public FencePlan plan(Migration migration) {
        transactions.refuseHanging(migration.topics().keySet());
        Set<String> groups = new SourceGroups(cluster)
                .read(migration.spec().choice().groups(), Set.of(), migration::copies, false).entrySet().stream()
                        // As the name of an ACL's resource, one would mean every group, and Kafka refuses the other.
                        .filter(group ->
                                !Set.of(ResourcePattern.WILDCARD_RESOURCE, "").contains(group.getKey()))
                        .filter(group -> !group.getValue().isEmpty()
                                && group.getValue().stream().allMatch(offset -> migration.copies(offset.topic())))
                        .map(Map.Entry::getKey)
                        .collect(Collectors.toSet());
        FencePlan plan = fence.plan(migration, groups);
        if (!Objects.requireNonNull(migration.order()).terms().producersStopped()) {
            SourceAcls.read(cluster).ifPresent(transactions::refuseHidden);
        }
        return plan;
    }

    @Override
    public void impose(Migration migration, @Nullable FencePlan plan, FencePlan.Level level) {
        fence.impose(migration, plan, level);
    }

    @Override
    public void prove(Migration migration) {
        Migration.Order order = migration.order();
        FencePlan plan = migration.fence();
        FencePlan.Level level = migration.step().fence;
        if (order != null && plan != null) {
            new FenceProof(cluster, plan, level)
                    .require(level != FencePlan.Level.NONE && !order.terms().producersStopped());
        }
    }

    @Override
    public Set<String> unfenced(Migration migration) {
        FencePlan plan = migration.fence();
        Set<String> topics = cluster.whole(migration.topics().keySet()).topics().keySet();
        return plan == null ? Set.of() : fence.unfenced(plan, topics);
    }

    @Override
    public boolean hasReturned(FencePlan lifted) {
        return fence.hasReturned(lifted);
    }

    @Override
    public void markOpened(Migration migration) {
        fence.markOpened(migration);
    }

    @Override
    public boolean showsOpened(Migration migration) {
        return fence.showsOpened(migration);
    }

    @Override
    public void liftAgain(FencePlan lifted) {
        fence.liftAgain(lifted);
    }

    @Override
    public Map<String, Migration.Undecided> openTransactions(
            Migration migration, Map<PartitionId, SourceRange> before) {
        Map<String, Migration.Undecided> open = new TreeMap<>();
        transactions.open(migration.topics().keySet()).forEach((id, transaction) -> {
            TopicPartition log = transaction.partitions().stream()
                    .filter(one -> migration.copies(one.topic()))
                    .findFirst()
                    .orElseThrow();
            UUID localId =
                    Objects.requireNonNull(migration.topics().get(log.topic())).localId();
            SourceRange range = before.get(new PartitionId(localId, log.partition()));
            open.put(
                    id,
                    new Migration.Undecided(
                            log.topic(), log.partition(), transaction.producerId(), range == null ? 0 : range.end()));
        });
        return open;
    }

    @Override
    public Map<String, Boolean> outcomes(Map<String, Migration.Undecided> undecided) {
        return new SourceMarkers(cluster).outcomes(undecided);
    }

    @Override
    public Set<String> offsetHolders(Migration migration) {
        return transactions.lastingOutside(
                migration.topics().keySet(),
                () -> new SourceGroups(cluster)
                        .unstableLogs(migration.spec().choice().groups(), migration::copies));
    }

    @Override
    public void abort(Set<String> transactionalIds) {
        transactions.abort(transactionalIds);
    }

    @Override
    public Map<PartitionId, SourceRange> ranges(Migration migration) {
        SourceLayout layout = cluster.layout().only(migration.spec().choice()::coversTopic);
        List<String> changed = Stream.concat(layout.topics().keySet().stream(), migration.topics().keySet().stream())
                .filter(name -> !layout.has(name, migration.topics().get(name)))
                .distinct()
                .toList();
        if (changed.isEmpty()) {
            return byLocalId(migration, cluster.ranges(layout));
        }
        String what = "made or deleted " + Names.some(changed);
        throw migration.step() == Migration.Step.PREPARING
                ? new NoAnswer("the source has just " + what)
                : new Refusal("The source " + what + " during the cut-over; repeat the command.");
    }

    static Map<PartitionId, SourceRange> byLocalId(Migration migration, Map<TopicPartition, SourceRange> ranges) {
        Map<PartitionId, SourceRange> byId = new HashMap<>();
        ranges.forEach((name, range) -> Optional.ofNullable(migration.topics().get(name.topic()))
                .ifPresent(topic -> byId.put(new PartitionId(topic.localId(), name.partition()), range)));
        return byId;
    }

    @Override
    public void close() {
        transactions.close();
        cluster.closeAdmin();
    }
}
