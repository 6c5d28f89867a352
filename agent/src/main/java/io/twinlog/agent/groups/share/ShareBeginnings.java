package io.twinlog.agent.groups.share;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.fence.CoordinatorLogs;
import io.twinlog.agent.groups.coordinator.Coordinator;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.core.Call;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.GroupAccess;
import io.twinlog.core.groups.ShareOffsets;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.producers.Recent;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;

/**
 * On a synchronous link, a share group begins in a partition only once the standby knows where. After a lossless failover
 * it would otherwise begin anew at the end, and skip what it had yet to be given.
 */
final class ShareBeginnings {
    private static final int MAX_REMEMBERED = 100_000;
    private static final long TIMEOUT_SECONDS = 5;

    record Beginner(UUID link, int generation, String group, Slot slot, UUID topicId) {}

    /** To the group's coordinator. */
    record NoteShareStart(Beginner beginner, long offset) implements Call<Noted> {}

    /** @param offset lower than the one asked for, if an earlier attempt has been noted */
    record Noted(long offset) {}

    private final Broker broker;
    private final Coordinator.Finder coordinators;
    private final Recent<Beginner, CompletableFuture<Noted>> noting = new Recent<>(MAX_REMEMBERED);

    ShareBeginnings(Broker broker, Coordinator.Finder coordinators) {
        this.broker = broker;
        this.coordinators = coordinators;
        broker.calls().serveAsync(NoteShareStart.class, Access.NODE, (call, caller) -> note(call));
    }

    /** On the leader. Throws what makes the consumer fetch again, since Kafka holds a lock here. */
    long begin(String group, TopicIdPartition partition, LongSupplier start) {
        LinkView view = broker.view();
        Link link = view.linkOfGroup(group);
        if (link == null
                || !link.spec().synchronous()
                || !link.phase().writerSide()
                || view.linkOfTopic(partition.topic()) == null) {
            return start.getAsLong();
        }
        var beginner = new Beginner(
                link.spec().id(),
                link.generation(),
                group,
                new Slot(partition.topic(), partition.partition()),
                LinkView.id(partition.topicId()));
        CompletableFuture<Noted> noted = noting.get(beginner);
        if (noted == null || noted.isCompletedExceptionally()) {
            var call = new NoteShareStart(beginner, start.getAsLong());
            noting.put(beginner, ShareFetches.askCoordinator(broker, group, call));
        } else if (noted.isDone()) {
            noting.remove(beginner);
            var log = broker.server().replicaManager().localLogOrException(partition.topicPartition());
            return Math.max(noted.join().offset(), log.logStartOffset());
        }
        throw ShareStarts.notYet(partition);
    }

    private CompletableFuture<Noted> note(NoteShareStart call) {
        return onceCrossed(
                broker,
                coordinators,
                call.beginner().group(),
                coordinator -> coordinator.submit((shard, records) -> write(shard, call, records)));
    }

    /** On the group's coordinator. Ends once the standby has what was written. */
    static <T> CompletableFuture<T> onceCrossed(
            Broker broker,
            Coordinator.Finder coordinators,
            String group,
            Function<Coordinator, CompletableFuture<T>> writing) {
        CoordinatorLogs logs = broker.service(CoordinatorLogs.class);
        Link link = broker.view().linkOfGroup(group);
        Coordinator coordinator = link == null ? null : coordinators.of(link, group);
        if (link == null || coordinator == null) {
            throw new NoAnswer("this broker does not coordinate " + group);
        }
        int log = broker.server().groupCoordinator().partitionFor(group);
        return writing.apply(coordinator)
                .thenCompose(noted -> logs.crossed(link, Shadow.OFFSETS, log)
                        .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS)
                        .thenApply(crossed -> noted))
                .exceptionally(failure -> {
                    throw new NoAnswer("the state of share group " + group + " has not crossed");
                });
    }

    private static Noted write(Shard shard, NoteShareStart call, List<CoordinatorRecord> records) {
        Beginner who = call.beginner();
        if (shard.access() != GroupAccess.OPEN || !ShareGroups.isServed(shard, who.group(), who.generation())) {
            throw new NoAnswer("share group " + who.group() + " is changing clusters");
        }
        Commit held = shard.offset(ShareOffsets.holder(who.group()), who.slot());
        if (held != null && held.topicId().equals(who.topicId()) && held.offset() <= call.offset()) {
            return new Noted(held.offset());
        }
        ShareChanges.set(shard, who.group(), Map.of(who.slot(), call.offset()), records);
        return new Noted(call.offset());
    }
}
