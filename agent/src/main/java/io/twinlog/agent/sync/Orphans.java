package io.twinlog.agent.sync;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.History;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Quarantine;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.controller.ControllerCalls;
import io.twinlog.agent.groups.lossy.LostReads;
import io.twinlog.agent.mirror.lossy.DeletedSuffixes;
import io.twinlog.agent.mirror.lossy.OldWriters;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Loop;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkVersion;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.Suffix;
import io.twinlog.core.sync.TopicSpec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** At a rejoin, quarantines and removes the topics and partitions that the new writer never got. */
final class Orphans {
    private static final long SAVE_WAIT_MS = 3_000;

    private final Broker broker;
    private final LocalMetadata metadata;
    private final EarlyDeletions early;
    private final Loop saver;
    private final Map<Saving, CompletableFuture<List<Suffix>>> saves = new ConcurrentHashMap<>();

    /** To each broker: saves the whole of each of these partitions that it leads. A long save goes on between calls. */
    record QuarantinePartitions(LinkVersion link, Set<PartitionId> partitions, boolean dryRun)
            implements Call<Steps.Reconciled> {}

    private record Saving(LinkVersion link, PartitionId partition, int leaderEpoch) {}

    Orphans(Broker broker, LocalMetadata metadata, EarlyDeletions early) {
        this.early = early;
        this.broker = broker;
        this.metadata = metadata;
        saver = broker.threads().loop("orphans");
        broker.calls().serve(QuarantinePartitions.class, Access.NODE, (call, caller) -> quarantine(call));
    }

    /**
     * Kafka cannot take partitions from a topic, so a topic with too many is dropped whole, to be copied again. Its
     * other partitions must first have given their suffixes to quarantine.
     */
    List<Suffix> remove(Link link, List<TopicSpec> neverGot, List<TopicSpec> oversized, boolean dryRun) {
        List<TopicSpec> dropped =
                Stream.concat(neverGot.stream(), oversized.stream()).toList();
        if (dropped.isEmpty()) {
            return List.of();
        }
        Set<PartitionId> kept = TopicSpec.partitionsOf(oversized);
        Set<PartitionId> extra = new HashSet<>();
        for (TopicSpec topic : dropped) {
            TopicImage copy = metadata.seen().image().topics().getTopic(LinkView.kafkaId(topic.id()));
            copy.partitions().keySet().forEach(index -> extra.add(new PartitionId(topic.id(), index)));
        }
        extra.removeAll(kept);
        List<Suffix> suffixes = new ArrayList<>(everywhere(new QuarantinePartitions(link.at(), extra, dryRun), extra));
        if (dryRun) {
            return suffixes;
        }
        if (!kept.isEmpty()) {
            Set<String> names = oversized.stream().map(TopicSpec::name).collect(Collectors.toSet());
            everywhere(new Steps.ReconcilePartitions(link.at(), false), kept).stream()
                    .filter(suffix -> names.contains(suffix.topic()))
                    .forEach(suffixes::add);
        }
        Map<String, List<Suffix>> byTopic = suffixes.stream().collect(Collectors.groupingBy(Suffix::topic));
        for (TopicSpec topic : dropped) {
            String what = oversized.contains(topic)
                    ? "some partitions of " + topic.name() + ", so the rest are copied again"
                    : topic.name();
            record(
                    link,
                    "truncation",
                    topic,
                    "The writer does not have " + what + "; what only this cluster had is in quarantine.",
                    byTopic.getOrDefault(topic.name(), List.of()));
        }
        noteReads(link, dropped);
        metadata.change(new ControllerCalls.DropTopics(
                link.at(), dropped.stream().map(TopicSpec::id).toList()));
        if (dropped.stream()
                .anyMatch(topic -> metadata.seen().image().topics().getTopic(LinkView.kafkaId(topic.id())) != null)) {
            throw new NoAnswer("topics that the writer never got are still being removed");
        }
        return suffixes;
    }

    /** On an old writer: what the failover lost of topics that the new one has deleted since goes to quarantine too. */
    List<Suffix> dropSuffixes(Link link, List<TopicSpec> deleted, WriterCatalog.Offer writer, boolean dryRun) {
        Set<PartitionId> partitions = TopicSpec.partitionsOf(deleted.stream()
                .filter(topic -> writer.deleted().contains(topic.id()))
                .toList());
        if (partitions.isEmpty()
                || writer.deletedCuts() == null
                || !(link.phase() == Phase.DEPOSED || link.state().hasRejoinOrder())) {
            return List.of();
        }
        if (!dryRun) {
            noteReads(link, deleted);
        }
        return everywhere(
                new DeletedSuffixes.DropSuffixes(link.at(), partitions, writer.deletedCuts(), dryRun), partitions);
    }

    /** On an old writer, before it copies any topic. What it wrote beyond the cut of one that it no longer has is gone. */
    void noteMissing(Link link, WriterCatalog.Offer writer) {
        var own = metadata.seen().image().topics();
        List<TopicSpec> missing = writer.catalog().topics().stream()
                .filter(topic -> own.getTopic(LinkView.kafkaId(topic.id())) == null)
                .toList();
        Set<Suffix> gone = new LinkedHashSet<>(early.partitions(link));
        Cuts cuts = missing.isEmpty() && gone.isEmpty() ? null : LostReads.failoversCuts(broker, link);
        if (cuts == null) {
            return;
        }
        History history = broker.service(History.class);
        Set<String> removedByRejoin = history.events(link.name(), "truncation").stream()
                .map(Event::id)
                .collect(Collectors.toSet());

        for (TopicSpec topic : missing) {
            for (int index = 0; index < topic.partitions(); index++) {
                PartitionId id = new PartitionId(topic.id(), index);
                if ((cuts.positions().get(id) != null || cuts.pending().contains(id))
                        && !OldWriters.neverHad(broker.view(), link, id)
                        && !removedByRejoin.contains(eventId(link, "truncation") + "/" + topic.id())) {
                    gone.add(new Suffix(topic.name(), index, 0, 0));
                }
            }
        }
        if (!gone.isEmpty()) {
            String summary = "Had deleted topics that had not crossed whole, so what it lost of them is not known.";
            Futures.await(history.record(new Event(
                    eventId(link, "missing"),
                    System.currentTimeMillis(),
                    link.name(),
                    link.generation(),
                    "missing",
                    summary,
                    List.copyOf(gone),
                    null)));
        }
    }

    private static String eventId(Link link, String kind) {
        return kind + "/" + link.spec().id() + "/" + link.generation();
    }

    private void noteReads(Link link, List<TopicSpec> topics) {
        LostReads.noteBeforeRemoval(
                broker, link, topics.stream().map(TopicSpec::name).collect(Collectors.toSet()));
    }

    private List<Suffix> everywhere(Call<Steps.Reconciled> call, Set<PartitionId> needed) {
        Set<PartitionId> pending = new HashSet<>(needed);
        List<Suffix> suffixes = new ArrayList<>();
        for (Steps.Reconciled answer : metadata.askEveryBroker(call)) {
            pending.removeAll(answer.done());
            suffixes.addAll(answer.suffixes());
        }
        if (!pending.isEmpty()) {
            throw new NoAnswer(pending.size() + " partitions that the writer does not have are not yet in quarantine");
        }
        return suffixes;
    }

    void record(Link link, String kind, TopicSpec topic, String summary, List<Suffix> ranges) {
        String id = eventId(link, kind) + "/" + topic.id();
        Futures.await(broker.service(History.class)
                .record(new Event(
                        id, System.currentTimeMillis(), link.name(), link.generation(), kind, summary, ranges, null)));
    }

    private Steps.Reconciled quarantine(QuarantinePartitions call) throws InterruptedException {
        Link link = broker.awaitLink(call.link());
        saves.entrySet()
                .removeIf(save -> !save.getKey().link().equals(call.link())
                        || save.getValue().isCompletedExceptionally());
        if (!call.dryRun()) {
            OldWriters.noteExpired(
                    broker,
                    link,
                    call.partitions().stream()
                            .flatMap(id -> leader(link, id).stream())
                            .collect(Collectors.toMap(Partition::localLogOrException, never -> 0L)));
        }
        Map<PartitionId, CompletableFuture<List<Suffix>>> led = new HashMap<>();
        for (PartitionId id : call.partitions()) {
            leader(link, id)
                    .ifPresent(partition -> led.put(
                            id,
                            call.dryRun()
                                    ? CompletableFuture.completedFuture(contents(partition))
                                    : saves.computeIfAbsent(
                                            new Saving(call.link(), id, partition.getLeaderEpoch()),
                                            key -> CompletableFuture.supplyAsync(() -> save(link, partition), saver))));
        }
        Futures.await(Futures.all(List.copyOf(led.values()))
                .completeOnTimeout(List.of(), SAVE_WAIT_MS, TimeUnit.MILLISECONDS));
        led.values().removeIf(save -> !save.isDone());
        return new Steps.Reconciled(
                led.keySet(),
                led.values().stream()
                        .flatMap(save -> Futures.await(save).stream())
                        .toList());
    }

    private Optional<Partition> leader(Link link, PartitionId id) {
        return Optional.ofNullable(metadata.seen().image().topics().getTopic(LinkView.kafkaId(id.topic())))
                .filter(topic -> link.spec().coversTopic(topic.name()))
                .flatMap(topic -> scala.jdk.javaapi.OptionConverters.toJava(
                        broker.server().replicaManager().onlinePartition(new TopicPartition(topic.name(), id.index()))))
                .filter(Partition::isLeader);
    }

    private static List<Suffix> contents(Partition partition) {
        UnifiedLog log = partition.localLogOrException();
        Suffix all = new Suffix(partition.topic(), partition.partitionId(), log.logStartOffset(), log.logEndOffset());
        return all.suffixStart() < all.suffixEnd() ? List.of(all) : List.of();
    }

    private List<Suffix> save(Link link, Partition partition) {
        return contents(partition).stream()
                .map(all -> broker.service(Quarantine.class)
                        .save(link, partition.localLogOrException(), all.suffixStart(), all.suffixEnd()))
                .toList();
    }
}
