package io.twinlog.agent.records;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LoadedTransactions;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.call.SharedWork;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Quarantined.Producer;
import io.twinlog.core.call.Quarantined.Producers;
import io.twinlog.core.link.Change;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkVersion;
import io.twinlog.core.link.Phase;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.coordinator.transaction.TxnMetadataCacheEntry;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/**
 * Notes what only an old writer's transaction coordinators know, before its rejoin replaces that: the name behind each
 * producer ID, and which commits were acknowledged although their markers were never written.
 */
public final class ProducerNotes {
    static final String KEY = "producers/";

    /** Coordinators load anew as a rejoin begins. A failed save counts as a fault, and is repeated only seconds later. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private final Broker broker;
    private final Journal journal;
    private final Testimonies testimonies;
    private final JournalSection<Producers> notes;

    /** Every broker asks every other, and each pass reads the journal. */
    private final SharedWork<Link> noting =
            new SharedWork<>(links -> links.stream().distinct().forEach(this::noteNow));

    private final Object gathering = new Object();
    private @Nullable Gathered gathered;

    /** A generation's notes never change. */
    private record Gathered(UUID link, int generation, Map<Long, Integer> epochs) {}

    /** To each broker of an old writer that rejoins. */
    record NoteProducers(LinkVersion link) implements Call<Done> {}

    ProducerNotes(Broker broker, Journal journal, Testimonies testimonies) {
        this.testimonies = testimonies;
        this.broker = broker;
        this.journal = journal;
        notes = journal.section(KEY, Producers.class);
        broker.calls().serve(NoteProducers.class, Access.NODE, (call, caller) -> {
            note(broker.awaitLink(call.link()));
            return Done.DONE;
        });
    }

    /** Whether this cluster is dropping what a failover lost, and all of its brokers can account for that. */
    boolean applies(Link link) {
        return link.phase() == Phase.REJOINING
                && !link.state().releasing()
                && link.state().hasRejoinOrder();
    }

    private boolean leavesDeposed(Link link) {
        return link.state().releasing() && broker.attachmentNames(link.name()).contains(Change.LEAVES_DEPOSED);
    }

    /** Blocks. The commits that an old writer must complete before its link goes, as {@link #committedEpochs} gives them. */
    public Map<Long, Integer> commitsToComplete(Link link, UnifiedLog log) {
        return leavesDeposed(link) && TransactionParts.endsInTransaction(log) ? committedEpochs(link) : Map.of();
    }

    /** Blocks. A broker that starts during a rejoin must not let it end before its own tails are in quarantine. */
    public void testify(Link link) {
        if (applies(link)) {
            testimonies.give(link);
        }
    }

    /** Blocks until each coordinator that this broker leads has a note. The first note of a generation stands. */
    public void note(Link link) {
        if (applies(link) || leavesDeposed(link)) {
            noting.run(link);
        }
    }

    private void noteNow(Link link) {
        testimonies.give(link);
        Set<Integer> noted = of(link).stream().map(Producers::coordinator).collect(Collectors.toSet());
        Futures.await(Futures.all(coordinators().entrySet().stream()
                .filter(led -> led.getValue().leader == broker.brokerId() && !noted.contains(led.getKey()))
                .map(led -> CompletableFuture.runAsync(
                        () -> put(link, led.getKey(), led.getValue()),
                        broker.threads().workers()))
                .toList()));
    }

    private void put(Link link, int index, PartitionRegistration partition) {
        var note = new Producers(link.name(), link.generation(), index, producers(link, index, partition), true);
        journal.put(key(note), note);
    }

    /** Blocks. By producer ID, the epoch of the records that its coordinator committed last. */
    Map<Long, Integer> committedEpochs(Link link) {
        return OwnTopic.retrying(PATIENCE, () -> gatherOnce(latest(link)));
    }

    /** The new writer arms this cluster just as its rejoin begins, and brokers refuse a call for the version before. */
    private Link latest(Link link) {
        Link now = broker.view().link(link.name());
        return now != null && now.spec().id().equals(link.spec().id()) && now.generation() == link.generation()
                ? now
                : link;
    }

    private Map<Long, Integer> gatherOnce(Link link) {
        // Hundreds of partitions want them at once, and each request holds a thread of every coordinator's broker.
        synchronized (gathering) {
            Gathered last = gathered;
            if (last == null || !last.link().equals(link.spec().id()) || last.generation() != link.generation()) {
                last = new Gathered(link.spec().id(), link.generation(), gather(link));
                gathered = last;
            }
            return last.epochs();
        }
    }

    private Map<Long, Integer> gather(Link link) {
        Map<Integer, PartitionRegistration> missing = new HashMap<>(coordinators());
        of(link).forEach(note -> missing.remove(note.coordinator()));
        Futures.await(Futures.all(missing.values().stream()
                .map(partition -> partition.leader)
                .filter(broker.liveBrokers()::contains)
                .distinct()
                .map(id ->
                        broker.network().call(new Address.Broker(id), new NoteProducers(link.at()), LogCalls.TIMEOUT))
                .toList()));
        List<Producers> all = of(link);
        if (all.size() < coordinators().size()) {
            throw new NoAnswer("a partition of " + Topic.TRANSACTION_STATE_TOPIC_NAME + " has no leader");
        }
        Map<Long, Integer> epochs = new HashMap<>();
        all.forEach(note -> note.producers().forEach(producer -> epochs.put(producer.id(), producer.committedEpoch())));
        return Map.copyOf(epochs);
    }

    List<Producers> all() {
        return notes.values();
    }

    static String key(Producers note) {
        return KEY + note.link() + "/" + note.generation() + "/" + note.coordinator();
    }

    private List<Producers> of(Link link) {
        return all().stream()
                .filter(note -> note.link().equals(link.name()) && note.generation() == link.generation())
                .toList();
    }

    private Map<Integer, PartitionRegistration> coordinators() {
        TopicImage topic = broker.view().image().topics().getTopic(Topic.TRANSACTION_STATE_TOPIC_NAME);
        return topic == null ? Map.of() : topic.partitions();
    }

    private List<Producer> producers(Link link, int index, PartitionRegistration partition) {
        TxnMetadataCacheEntry cache = new LoadedTransactions(
                        broker.requests().apis().txnCoordinator().transactionManager())
                .of(index, partition.leaderEpoch)
                .orElseThrow(() -> new NoAnswer(
                        "transaction coordinator " + index + " is not loaded on broker " + broker.brokerId()));
        UnifiedLog log = broker.server()
                .replicaManager()
                .localLogOrException(new TopicPartition(Topic.TRANSACTION_STATE_TOPIC_NAME, index));
        LastCommits commits = LastCommits.of(log, link.spec()::coversTopic);
        List<Producer> current = cache.metadataPerTransactionalId().values().stream()
                .map(entry -> entry.inLock(() -> commits.producer(entry)))
                .toList();
        Set<Long> ids = current.stream().map(Producer::id).collect(Collectors.toSet());
        return Stream.concat(commits.former(ids).stream(), current.stream()).toList();
    }
}
