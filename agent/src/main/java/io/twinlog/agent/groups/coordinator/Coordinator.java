package io.twinlog.agent.groups.coordinator;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.groups.ends.LostStarts;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.groups.WriterGroup;
import io.twinlog.core.link.Ending;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.Shadow;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;
import org.apache.kafka.common.requests.TransactionResult;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRuntime.CoordinatorWriteOperation;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.image.TopicsImage;
import org.apache.kafka.server.common.TransactionVersion;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/** Runs Twinlog's operations in one partition of the local group coordinator, for one link. */
public final class Coordinator {
    public static final String TOPIC = Shadow.OFFSETS.sourceTopic();

    private final Broker broker;
    private final LinkSpec link;
    private final TopicPartition partition;
    private final @Nullable Pipeline<GroupCoordinatorShard, CoordinatorRecord> pipeline;

    /** The load of this coordinator in which an operation last completed. */
    private volatile @Nullable GroupCoordinatorShard proven;

    /** Adds the records to write, and returns what its caller should learn once they are replicated. */
    public interface Operation<T> {
        T run(Shard shard, List<CoordinatorRecord> records);
    }

    public interface Finder {
        /** Null unless this broker coordinates the group. */
        @Nullable
        Coordinator of(Link link, String group);
    }

    public Coordinator(Broker broker, LinkSpec link, int index) {
        this(broker, link, new TopicPartition(TOPIC, index), null);
    }

    private Coordinator(
            Broker broker,
            LinkSpec link,
            TopicPartition partition,
            @Nullable Pipeline<GroupCoordinatorShard, CoordinatorRecord> pipeline) {
        this.broker = broker;
        this.link = link;
        this.partition = partition;
        this.pipeline = pipeline;
    }

    /** The same coordinator for one thread, whose operations answer as soon as they have run. See {@link Pipeline}. */
    public Coordinator pipelined() {
        Coordinator same = new Coordinator(broker, link, partition, new Pipeline<>());
        same.proven = proven;
        return same;
    }

    /** Fails unless all that has been answered is replicated. */
    public void awaitReplicated() {
        if (pipeline != null) {
            pipeline.awaitReplicated();
        }
    }

    /** The link as it is now; null once it is deleted. */
    public @Nullable Link link(LinkView view) {
        Link now = view.link(link.name());
        return now != null && now.spec().id().equals(link.id()) ? now : null;
    }

    /** All of this cluster's links, since a group's offsets cross on the topics of any. */
    public List<LinkSpec> links() {
        return broker.links().stream().map(Link::spec).toList();
    }

    public boolean owns(String group) {
        return owns(broker.view(), link, group);
    }

    /** Of several links that match a group, only the first has it. */
    static boolean owns(LinkView view, LinkSpec link, String group) {
        Link owner = view.linkOfGroup(group);
        return owner != null && owner.spec().id().equals(link.id());
    }

    /** When the loss of the flip into that generation began; the present if this broker does not know. */
    public long lossMs(Link now, int generation) {
        long known = broker.service(LostStarts.class).earliestMs(now, generation - 1);
        return known > 0 ? known : System.currentTimeMillis();
    }

    /** At a lossy failover, for its report. */
    public void noteApplications(int generation, Map<String, WriterGroup.Cut<CoordinatorRecord>> groups) {
        broker.service(Applications.class).note(link.id(), generation, groups);
    }

    public boolean endsByAborting(Link now) {
        return broker.view().ends(now, Ending::coordinatorsAbort);
    }

    public boolean hasShareMembersOnStandby(Shard shard, String group) {
        return broker.service(StandbyShareMembers.class).areIn(shard, group);
    }

    public TopicsImage topics() {
        return broker.view().image().topics();
    }

    /** Sees what is written, replicated or not. */
    public <T> T read(Function<Shard, T> question) {
        return Futures.await(ask(question));
    }

    public <T> CompletableFuture<T> ask(Function<Shard, T> question) {
        return CoordinatorInternals.runtime(broker)
                .scheduleReadOperation("twinlog", partition, (loaded, committed) -> question.apply(shard(loaded)));
    }

    /** Writes, and so waits for the followers, only if the operation turns out to have records. */
    public <T> CompletableFuture<T> submitIfNeeded(Operation<T> operation) {
        List<CoordinatorRecord> trial = new ArrayList<>();
        return ask(shard -> operation.run(shard, trial))
                .thenCompose(result -> trial.isEmpty() ? CompletableFuture.completedFuture(result) : submit(operation));
    }

    private Shard shard(GroupCoordinatorShard loaded) {
        LinkView view = broker.view();
        Link now = link(view);
        if (now == null) {
            throw new NoAnswer("link " + link.name() + " was deleted");
        }
        return new Shard(loaded, view, now);
    }

    /** Waits for an operation. Its records may be split over batches, but stay in order. */
    public <T> T run(Operation<T> operation) {
        return Futures.await(submit(operation));
    }

    public <T> CompletableFuture<T> submit(Operation<T> operation) {
        return schedule(
                operation,
                write -> CoordinatorInternals.runtime(broker).scheduleWriteOperation("twinlog", partition, write));
    }

    <T> CompletableFuture<T> submitInTransaction(long producerId, short producerEpoch, Operation<T> operation) {
        return schedule(
                operation,
                write -> CoordinatorInternals.writeInTransaction(broker, log(), producerId, producerEpoch, write));
    }

    private <T> CompletableFuture<T> schedule(
            Operation<T> operation,
            Function<CoordinatorWriteOperation<GroupCoordinatorShard, T, CoordinatorRecord>, CompletableFuture<T>>
                    way) {
        CoordinatorWriteOperation<GroupCoordinatorShard, T, CoordinatorRecord> write =
                loaded -> apply(loaded, operation);
        return pipeline == null ? way.apply(write) : pipeline.add(write, way);
    }

    /** Writes a marker under the epochs that the log already has for the producer. */
    CompletableFuture<Void> end(ProducerState producer, TransactionResult result) {
        return CoordinatorInternals.runtime(broker)
                .scheduleTransactionCompletion(
                        "twinlog-marker",
                        partition,
                        producer.producerId(),
                        (short) producer.producerEpoch(),
                        producer.coordinatorEpoch(),
                        result,
                        TransactionVersion.TV_1.featureLevel());
    }

    public UnifiedLog log() {
        return broker.server().replicaManager().localLogOrException(partition);
    }

    private <T> CoordinatorResult<T, CoordinatorRecord> apply(GroupCoordinatorShard loaded, Operation<T> operation) {
        Shard shard = shard(loaded);
        List<CoordinatorRecord> records = new ArrayList<>();
        T result = operation.run(shard, records);
        // Kafka misses a high watermark that moves just as a load ends. Until the next write, it then serves old
        // offsets, and an operation without records never completes.
        if (records.isEmpty() && loaded != proven) {
            records.add(shard.nothing());
        }
        CompletableFuture<Void> replicated = new CompletableFuture<>();
        replicated.thenRun(() -> proven = loaded);
        return new CoordinatorResult<>(records, result, replicated, true, false);
    }
}
