package io.twinlog.core.groups;

import io.twinlog.core.link.Position;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The writer's groups, rebuilt from one partition of its offsets log.
 *
 * <p>A transactional offset is <em>open</em> until its marker, then <em>decided</em>, and counts only once the recovery
 * point covers that marker. Plain commits do not wait behind it. As in Kafka, of two commits the one written later
 * wins, wherever the marker lies.
 *
 * @param <R> a membership record, which the ledger does not look into
 */
public final class GroupLedger<R> {
    /** Bounds the memory that a stalled recovery point can cost. */
    static final int MAX_DECIDED = 20_000;

    private record Key(String group, Slot slot) {}

    private record Written(Commit commit, long logOffset, boolean transactional) {}

    /** @param marker the marker's own offset and epoch */
    private record Decided(long producerId, short producerEpoch, Position marker, Map<Key, Written> offsets) {}

    private final Map<String, Map<Slot, Written>> offsets = new HashMap<>();
    private final Map<String, Map<Object, R>> membership = new HashMap<>();
    private final Map<Long, Map<Key, Written>> open = new HashMap<>();
    private final Map<Long, Short> openEpochs = new HashMap<>();
    private final Deque<Decided> decided = new ArrayDeque<>();
    /** By producer, those that the point has moved past without covering them. */
    private final Map<Long, Deque<Decided>> heldBack = new HashMap<>();

    private final Set<Long> overflowedProducers = new HashSet<>();
    private int heldBackCount;
    private Set<String> changed = new HashSet<>();
    private Set<String> withheld = Set.of();
    private boolean overflowed;

    public void commit(String group, Slot slot, Commit commit, long logOffset) {
        put(new Key(group, slot), new Written(commit, logOffset, false));
    }

    public void commitInTransaction(
            long producerId, short producerEpoch, String group, Slot slot, Commit commit, long logOffset) {
        openEpochs.put(producerId, producerEpoch);
        open.computeIfAbsent(producerId, id -> new HashMap<>())
                .put(new Key(group, slot), new Written(commit, logOffset, true));
    }

    public void endTransaction(long producerId, boolean committed, Position marker) {
        short epoch = Objects.requireNonNullElse(openEpochs.remove(producerId), (short) -1);
        Map<Key, Written> written = open.remove(producerId);
        if (written != null && committed) {
            overflowed |= decided.size() >= MAX_DECIDED;
            if (!overflowed) {
                decided.add(new Decided(producerId, epoch, marker, written));
            }
        }
    }

    /** A transaction whose offsets do not count yet. */
    public record Pending(long producerId, int producerEpoch, long logOffset) {}

    /** Lets the offsets of such transactions count, whether or not their markers have come. Returns the others. */
    public List<Pending> finish(Predicate<Pending> commits) {
        List<Pending> others = new ArrayList<>();
        open.forEach((producerId, written) ->
                finish(producerId, openEpochs.getOrDefault(producerId, (short) -1), written, commits, others));
        waiting().forEach(each -> finish(each.producerId(), each.producerEpoch(), each.offsets(), commits, others));
        return others;
    }

    private void finish(
            long producerId, short epoch, Map<Key, Written> written, Predicate<Pending> commits, List<Pending> others) {
        written.values().stream().mapToLong(Written::logOffset).min().ifPresent(first -> {
            Pending pending = new Pending(producerId, epoch, first);
            if (commits.test(pending)) {
                written.forEach(this::put);
                written.clear();
            } else {
                others.add(pending);
            }
        });
    }

    /** Names the groups that have commits which do not count yet. Their members have read further than is kept. */
    void withheld(Set<String> groups) {
        withheld = groups;
    }

    /** Deletes an offset, and with it those that transactions wrote before. */
    public void delete(String group, Slot slot) {
        Key key = new Key(group, slot);
        open.values().forEach(written -> written.remove(key));
        waiting().forEach(transaction -> transaction.offsets().remove(key));
        remove(offsets, group, slot);
        changed.add(group);
    }

    /** @param value null for a tombstone */
    public void membership(String group, Object key, @Nullable R value) {
        remove(membership, group, key);
        if (value != null) {
            membership.computeIfAbsent(group, name -> new LinkedHashMap<>()).put(key, value);
        }
    }

    public @Nullable R membership(String group, Object key) {
        return membership.getOrDefault(group, Map.of()).get(key);
    }

    /**
     * Lets the decided transactions count, up to the first whose marker is not covered.
     *
     * @param survives false for a producer's commits that the point holds back, while it moves on for the others
     */
    public void release(Predicate<Position> covered, BiPredicate<Long, Position> survives) {
        heldBack.forEach((producerId, transactions) -> {
            while (!transactions.isEmpty()
                    && survives.test(producerId, transactions.peek().marker())) {
                transactions.remove().offsets().forEach(this::put);
                heldBackCount--;
            }
        });
        heldBack.values().removeIf(Deque::isEmpty);
        while (!decided.isEmpty() && covered.test(decided.peek().marker())) {
            Decided transaction = decided.remove();
            long producerId = transaction.producerId();
            if (!heldBack.containsKey(producerId) && survives.test(producerId, transaction.marker())) {
                transaction.offsets().forEach(this::put);
            } else if (overflowedProducers.contains(producerId)
                    || (heldBackCount >= MAX_DECIDED && heldBack.containsKey(producerId))) {
                overflowedProducers.add(producerId);
            } else {
                heldBack.computeIfAbsent(producerId, id -> new ArrayDeque<>()).add(transaction);
                heldBackCount++;
            }
        }
    }

    /**
     * Whether the ledger must be built again. Transactions beyond the bound are dropped, which is right for as long as
     * the point has not even covered those before them.
     */
    public boolean isOutdated() {
        return (overflowed && decided.isEmpty()) || !heldBack.keySet().containsAll(overflowedProducers);
    }

    /** Whether some commit may come to count without another record. */
    public boolean hasWaiting() {
        return !decided.isEmpty() || !heldBack.isEmpty() || !withheld.isEmpty();
    }

    /** Whether a transaction has committed an offset there that does not count yet. */
    public boolean hasWaiting(String group, Slot slot) {
        Key key = new Key(group, slot);
        return overflowed
                || waiting().anyMatch(transaction -> transaction.offsets().containsKey(key));
    }

    /** The groups whose offsets have changed since the last call. */
    public Set<String> takeChanged() {
        Set<String> taken = changed;
        changed = new HashSet<>();
        return taken;
    }

    public boolean has(String group) {
        return offsets.containsKey(group) || membership.containsKey(group);
    }

    public Set<String> names() {
        Set<String> names = new HashSet<>(offsets.keySet());
        names.addAll(membership.keySet());
        return names;
    }

    public Set<Slot> slots(String group) {
        return Set.copyOf(offsets.getOrDefault(group, Map.of()).keySet());
    }

    public @Nullable Commit offset(String group, Slot slot) {
        Written written = offsets.getOrDefault(group, Map.of()).get(slot);
        return written == null ? null : written.commit();
    }

    /** In log order. One that a later commit has replaced is left out, since its marker would not make it count. */
    public List<OpenOffset> openOffsets() {
        Map<Long, OpenOffset> byLogOffset = new TreeMap<>();
        openEpochs.forEach((producerId, epoch) -> open.getOrDefault(producerId, Map.of())
                .forEach((key, written) -> {
                    Written counted =
                            offsets.getOrDefault(key.group(), Map.of()).get(key.slot());
                    if (counted == null || counted.logOffset() < written.logOffset()) {
                        byLogOffset.put(
                                written.logOffset(),
                                new OpenOffset(producerId, epoch, key.group(), key.slot(), written.commit()));
                    }
                }));
        return List.copyOf(byLogOffset.values());
    }

    /** Copies of the named groups, which later records do not change. A group that the writer lacks is empty. */
    public Map<String, WriterGroup<R>> copy(Set<String> names) {
        Set<String> inTransaction = new HashSet<>(withheld);
        open.values().forEach(written -> written.keySet().forEach(key -> inTransaction.add(key.group())));
        waiting().forEach(each -> each.offsets().keySet().forEach(key -> inTransaction.add(key.group())));
        Map<String, WriterGroup<R>> groups = new HashMap<>();
        names.forEach(name -> groups.put(name, copy(name, inTransaction.contains(name))));
        return groups;
    }

    private WriterGroup<R> copy(String group, boolean inTransaction) {
        Map<Slot, Written> written = offsets.getOrDefault(group, Map.of());
        Map<Slot, Commit> commits = new HashMap<>();
        written.forEach((slot, each) -> commits.put(slot, each.commit()));
        return new WriterGroup<>(
                commits,
                inTransaction || written.values().stream().anyMatch(Written::transactional),
                List.copyOf(membership.getOrDefault(group, Map.of()).values()));
    }

    private Stream<Decided> waiting() {
        return Stream.concat(decided.stream(), heldBack.values().stream().flatMap(Deque::stream));
    }

    private void put(Key key, Written written) {
        offsets.computeIfAbsent(key.group(), name -> new HashMap<>())
                .merge(key.slot(), written, (old, next) -> next.logOffset() > old.logOffset() ? next : old);
        changed.add(key.group());
    }

    private static <K, V> void remove(Map<String, Map<K, V>> groups, String group, K key) {
        Map<K, V> entries = groups.get(group);
        if (entries != null && entries.remove(key) != null && entries.isEmpty()) {
            groups.remove(group);
        }
    }
}
