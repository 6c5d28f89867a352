package io.twinlog.agent.records;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.log.RemoteTier;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Loop;
import io.twinlog.core.call.Quarantined.Saved;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.Suffix;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the copying of a large range out of a failover's time. The in-sync replicas keep it as {@link HeldFiles}, the
 * journal names them, and the partition opens. Afterwards the driver has one of them store it in the quarantine.
 */
final class HeldRanges {
    static final Duration EVERY = Duration.ofSeconds(2);

    private static final Logger LOG = LoggerFactory.getLogger(HeldRanges.class);
    private static final String PREFIX = "held/";

    /** Less is stored as quickly as it is held. */
    private static final long LEAST_BYTES = 4 << 20;

    /** As many as the quarantine's own appends need. */
    private static final int LEAST_HOLDERS = 2;

    /** Files are made before their entry is stored. */
    private static final long UNCLAIMED_NANOS = TimeUnit.MINUTES.toNanos(1);

    private static final Duration LIST_WAIT = Duration.ofSeconds(15);
    private static final long LIST_POLL_MS = 100;

    private final Broker broker;
    private final Journal index;
    private final JournalSection<Held> entries;
    private final HeldFiles files;
    private final Predicate<String> isStored;
    private final BiConsumer<Held, HeldFiles.Contents> store;
    private final Loop storing;
    private final Map<UUID, Long> madeNanos = new ConcurrentHashMap<>();
    private final Set<UUID> queued = ConcurrentHashMap.newKeySet();
    private final Set<UUID> lacking = ConcurrentHashMap.newKeySet();
    private final Set<UUID> unreadable = ConcurrentHashMap.newKeySet();
    private boolean listed;

    /**
     * @param id the range's ID in the quarantine
     * @param key names its files
     * @param holders the brokers that may have them, in the order in which they are asked
     */
    record Held(
            String id,
            UUID key,
            String link,
            int generation,
            UUID topicId,
            Suffix range,
            int lastEpoch,
            List<Integer> holders) {
        Held without(int holder) {
            List<Integer> others =
                    holders.stream().filter(each -> each != holder).toList();
            return new Held(id, key, link, generation, topicId, range, lastEpoch, others);
        }

        Held askingLast(int holder) {
            List<Integer> order = new ArrayList<>(without(holder).holders());
            order.add(holder);
            return new Held(id, key, link, generation, topicId, range, lastEpoch, order);
        }
    }

    record HoldRange(Held held) implements Call<Done> {}

    /** Starts the work, and answers with those that this broker has found it does not have whole. */
    record StoreHeld(List<Held> held) implements Call<Lacking> {}

    /** @param unreadable those that it may have on a failed disk; null from release 0.3.0 */
    record Lacking(Set<UUID> keys, @Nullable Set<UUID> unreadable) {}

    HeldRanges(Broker broker, Journal index, Predicate<String> isStored, BiConsumer<Held, HeldFiles.Contents> store) {
        this.broker = broker;
        this.index = index;
        this.isStored = isStored;
        this.store = store;
        entries = index.section(PREFIX, Held.class);
        files = new HeldFiles(
                broker.server().config().logDirs().stream().map(Path::of).toList());
        storing = broker.threads().loop("held-ranges");
        broker.calls().serve(HoldRange.class, Access.NODE, (call, caller) -> keep(call.held()));
        broker.calls().serve(StoreHeld.class, Access.NODE, (call, caller) -> begin(call.held()));
    }

    /** Blocks, and returns whether the range may now be dropped. If not, it must be stored as any other. */
    boolean hold(Link link, String id, UnifiedLog log, Suffix range) {
        var topicId = log.topicId().orElseThrow();
        var partition = broker.view().image().topics().getPartition(topicId, range.partition());
        if ((link.phase() != Phase.PROMOTING && link.phase() != Phase.WRITING)
                || partition == null
                || bytes(log, range) < LEAST_BYTES) {
            return false;
        }
        if (entries.get(id).isPresent()) {
            return true;
        }
        List<Integer> followers = Arrays.stream(partition.isr)
                .filter(each -> each != broker.brokerId())
                .boxed()
                .toList();
        List<Integer> holders = new ArrayList<>(followers);
        holders.add(0, broker.brokerId());
        Held held = new Held(
                id,
                UUID.randomUUID(),
                link.name(),
                Saved.generationOf(link),
                LinkView.id(topicId),
                range,
                epochBefore(log, range.suffixEnd()),
                holders);
        CompletableFuture<Boolean> others =
                askFollowers(held, followers, Math.min(LEAST_HOLDERS, partition.replicas.length) - 1);
        try {
            keep(held);
        } catch (NoAnswer e) {
            return false;
        }
        boolean enough = others.join();
        if (enough) {
            index.put(PREFIX + id, held);
        }
        return enough;
    }

    private CompletableFuture<Boolean> askFollowers(Held held, List<Integer> followers, int needed) {
        CompletableFuture<Boolean> enough = new CompletableFuture<>();
        AtomicInteger missing = new AtomicInteger(needed);
        Futures.all(followers.stream()
                        .map(id -> broker.network()
                                .call(new Address.Broker(id), new HoldRange(held), LogCalls.TIMEOUT)
                                .handle((done, failure) ->
                                        failure == null && missing.decrementAndGet() == 0 && enough.complete(true)))
                        .toList())
                .thenRun(() -> enough.complete(missing.get() <= 0));
        return enough;
    }

    private static long bytes(UnifiedLog log, Suffix range) {
        long bytes = 0;
        try {
            for (LogSegment segment : log.logSegments(range.suffixStart(), range.suffixEnd())) {
                var first = segment.translateOffset(Math.max(range.suffixStart(), segment.baseOffset()));
                bytes += first == null ? 0 : segment.size() - first.position;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes;
    }

    private static int epochBefore(UnifiedLog log, long offset) {
        return log.leaderEpochCache().epochForOffset(offset - 1).orElse(-1);
    }

    private Done keep(Held held) {
        Suffix range = held.range();
        var local = broker.server().replicaManager().getLog(new TopicPartition(range.topic(), range.partition()));
        UnifiedLog log = local.isDefined() ? local.get() : null;
        if (log == null
                || !LinkView.id(log).topic().equals(held.topicId())
                || log.logEndOffset() < range.suffixEnd()
                || RemoteTier.isOnlyRemote(log, range.suffixStart())
                || epochBefore(log, range.suffixEnd()) != held.lastEpoch()) {
            throw new NoAnswer("broker " + broker.brokerId() + " does not have all of " + held.id());
        }
        madeNanos.put(held.key(), System.nanoTime());
        try {
            files.keep(held.key(), log, range.suffixStart(), range.suffixEnd());
        } catch (IOException e) {
            throw new NoAnswer("broker " + broker.brokerId() + " cannot hold " + held.id() + ": " + e);
        }
        return Done.DONE;
    }

    List<Held> all() {
        return entries.values();
    }

    /** A list without them would pass for all that was dropped. */
    void awaitStored() throws InterruptedException {
        long deadline = System.nanoTime() + LIST_WAIT.toNanos();
        for (List<Held> left; !(left = all()).isEmpty(); Thread.sleep(LIST_POLL_MS)) {
            if (System.nanoTime() - deadline > 0) {
                throw new Refusal(left.size()
                        + " ranges that a failover cut off are still on their way into the quarantine, such as "
                        + left.get(0).id() + " from one of brokers "
                        + left.get(0).holders() + "; try again shortly, or start those brokers.");
            }
        }
    }

    /** On every broker. Blocks. */
    void tend() {
        if (broker.isDriver()) {
            all().stream()
                    .collect(Collectors.groupingBy(this::nextHolder))
                    .forEach((holder, held) -> holder.ifPresent(id -> order(id, held)));
        }
        try {
            long now = System.nanoTime();
            if (!listed) {
                files.keys().forEach(key -> madeNanos.putIfAbsent(key, now));
                listed = true;
            }
            Set<UUID> unused = new HashSet<>(madeNanos.keySet());
            unused.removeIf(key -> now - madeNanos.getOrDefault(key, now) < UNCLAIMED_NANOS);
            // A broker that does not see the journal yet would find no entry.
            if (!unused.isEmpty() && broker.isCurrent(broker.view())) {
                all().forEach(held -> unused.remove(held.key()));
                for (UUID key : unused) {
                    forget(key);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void forget(UUID key) throws IOException {
        files.delete(key);
        madeNanos.remove(key);
        lacking.remove(key);
        unreadable.remove(key);
    }

    /** One that is only down is waited for, if no other is left. */
    private Optional<Integer> nextHolder(Held held) {
        Set<Integer> live = broker.liveBrokers();
        Set<Integer> registered = broker.registeredBrokers();
        if (held.holders().stream().noneMatch(registered::contains)) {
            if (!isStored.test(held.id())) {
                LOG.error("No broker has {} any more, so it is missing from the quarantine", held.id());
            }
            index.remove(PREFIX + held.id());
        }
        return held.holders().stream().filter(live::contains).findFirst();
    }

    private void order(int holder, List<Held> held) {
        Lacking answer = Futures.await(broker.network()
                .call(new Address.Broker(holder), new StoreHeld(held), EVERY)
                .exceptionally(silent -> new Lacking(Set.of(), null)));
        for (Held each : held) {
            Held next = after(each, holder, answer);
            if (!next.equals(each)) {
                index.put(PREFIX + each.id(), next);
            }
        }
    }

    /** A failed disk may come back, so its broker stays a holder. */
    static Held after(Held held, int holder, Lacking answer) {
        if (answer.keys().contains(held.key())) {
            return held.without(holder);
        }
        return answer.unreadable() != null && answer.unreadable().contains(held.key()) ? held.askingLast(holder) : held;
    }

    private Lacking begin(List<Held> wanted) {
        Set<UUID> failed =
                wanted.stream().map(Held::key).filter(unreadable::remove).collect(Collectors.toSet());
        for (Held held : wanted) {
            if (!lacking.contains(held.key()) && !failed.contains(held.key()) && queued.add(held.key())) {
                storing.execute(() -> {
                    try {
                        store(held);
                    } catch (IOException | UncheckedIOException e) {
                        unreadable.add(held.key());
                        LOG.warn("Could not read the held range {}: {}", held.id(), e.toString());
                    } catch (NoAnswer e) {
                        LOG.info("Could not store {} yet: {}", held.id(), e.toString());
                    } finally {
                        queued.remove(held.key());
                    }
                });
            }
        }
        return new Lacking(
                wanted.stream().map(Held::key).filter(lacking::contains).collect(Collectors.toSet()), failed);
    }

    private void store(Held held) throws IOException {
        if (entries.get(held.id()).isEmpty()) {
            return;
        }
        if (!isStored.test(held.id())) {
            Optional<HeldFiles.Contents> contents =
                    files.read(held.key(), held.range().suffixEnd(), held.lastEpoch());
            if (contents.isEmpty()) {
                lacking.add(held.key());
                return;
            }
            store.accept(held, contents.get());
            LOG.info("Stored the held range {} in the quarantine", held.id());
        }
        index.remove(PREFIX + held.id());
        forget(held.key());
    }
}
