package io.twinlog.core.sync;

import io.twinlog.core.call.DeletedTopics.GroupOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * The offsets that groups had on a topic before Kafka removed them with it, from one partition of an offsets log. A commit
 * without a topic ID may be for a later topic of that name, until a removal follows it. One that was removed well before this
 * cluster heard of the deletion may be any namesake's, so the lowest of those counts.
 */
public final class LastOffsets {
    /** An offset that was removed so long before the topic was removed for a reason of its own. */
    private static final long APART_MS = TimeUnit.MINUTES.toMillis(1);

    /** An asynchronous standby that is in touch hears of a deletion within this. */
    private static final long NOTICE_MS = TimeUnit.SECONDS.toMillis(5);

    private record Key(String group, int partition) {}

    private record Written(GroupOffset offset, long place, boolean sure) {
        Key key() {
            return new Key(offset.group(), offset.partition());
        }

        Written confirmed() {
            return new Written(offset, place, true);
        }

        Written later(Written other) {
            return other.place > place ? other : this;
        }

        Written lower(Written other) {
            return other.offset.offset() < offset.offset() ? other : this;
        }
    }

    private final Map<Key, Written> last = new HashMap<>();
    private final Map<Key, Written> unsure = new HashMap<>();
    private final Map<Key, Long> removedMs = new HashMap<>();
    private final Map<Long, List<Written>> open = new HashMap<>();

    private final long aliveMs;
    private final long noticedMs;
    private boolean uncovered;
    private boolean seenCommit;

    /**
     * @param aliveMs when the writer is last known to have had the topic; 0 if never
     * @param noticedMs when this cluster set its copy aside. A protected writer deletes the topic only after that
     */
    public LastOffsets(long aliveMs, long noticedMs) {
        this.aliveMs = aliveMs;
        this.noticedMs = noticedMs;
    }

    /**
     * @param producerId negative outside a transaction
     * @param named whether it has the topic's ID
     */
    public void committed(GroupOffset offset, long place, long producerId, boolean named) {
        seenCommit = true;
        Written written = new Written(offset, place, named);
        if (producerId < 0) {
            put(written);
        } else {
            open.computeIfAbsent(producerId, id -> new ArrayList<>()).add(written);
        }
    }

    /** A plain one that a failover has undone. */
    public void lostCommit() {
        seenCommit = true;
    }

    /** Otherwise compaction may have taken them all, and an earlier look stands. */
    public boolean hasSeenCommit() {
        return seenCommit;
    }

    public void transactionEnded(long producerId, boolean committed) {
        List<Written> written = open.remove(producerId);
        if (written != null && committed) {
            written.forEach(this::put);
        }
    }

    /**
     * Before the end of a transaction whose commit lies beyond the recovery point.
     *
     * @param lost the groups for which a failover has undone it
     */
    public void commitsUncovered(long producerId, Predicate<String> lost) {
        List<Written> written = open.get(producerId);
        if (written != null) {
            uncovered = true;
            written.removeIf(each -> lost.test(each.offset().group()));
        }
    }

    public boolean hasOpen() {
        return !open.isEmpty();
    }

    /** Whether a transaction with such offsets may yet commit, or be undone by a failover. */
    public boolean isUnsettled() {
        return uncovered || hasOpen();
    }

    public void removed(String group, int partition, long timeMs) {
        Key key = new Key(group, partition);
        Written written = unsure.remove(key);
        if (written != null) {
            Written rival = timeMs < noticedMs - NOTICE_MS && removedMs.containsKey(key) ? last.get(key) : null;
            put(rival == null ? written.confirmed() : rival.lower(written.confirmed()));
        }
        open.values().forEach(all -> all.replaceAll(each -> each.key().equals(key) ? each.confirmed() : each));
        removedMs.putIfAbsent(key, timeMs);
    }

    /** After {@link #removed}, if the group itself went then. An offset that had gone before may have gone with the topic. */
    public void removedWithGroup(String group, int partition, long sinceMs) {
        Key key = new Key(group, partition);
        if (removedMs.getOrDefault(key, Long.MIN_VALUE) >= sinceMs) {
            last.remove(key);
        }
    }

    private void put(Written written) {
        (written.sure() ? last : unsure).merge(written.key(), written, Written::later);
        if (written.sure()) {
            removedMs.remove(written.key());
        }
    }

    /** @param pastDeletion whether the log is known to reach past the topic's deletion, and so to have its removals */
    public List<GroupOffset> offsets(boolean pastDeletion) {
        // A group that only read a successor says nothing of when this topic went.
        long deletedMs = last.keySet().stream()
                .mapToLong(key -> removedMs.getOrDefault(key, 0L))
                .reduce(aliveMs, Math::max);
        Map<Key, Written> chosen = new HashMap<>(last);
        chosen.keySet().removeIf(key -> deletedMs - removedMs.getOrDefault(key, deletedMs) >= APART_MS);
        if (!pastDeletion) {
            // With a removal between them, either may be this topic's. The lower skips nothing.
            unsure.forEach((key, written) ->
                    chosen.merge(key, written, removedMs.containsKey(key) ? Written::lower : Written::later));
        }
        return chosen.values().stream().map(Written::offset).toList();
    }
}
