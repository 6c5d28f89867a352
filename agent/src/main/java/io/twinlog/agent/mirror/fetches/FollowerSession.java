package io.twinlog.agent.mirror.fetches;

import io.twinlog.core.link.Internal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import kafka.cluster.Partition;
import kafka.server.ReplicaManager;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.requests.FetchRequest.PartitionData;
import org.apache.kafka.server.purgatory.DelayedOperation;
import org.apache.kafka.server.quota.ReplicaQuota;
import org.apache.kafka.server.storage.log.FetchParams;
import org.apache.kafka.server.storage.log.FetchPartitionData;
import org.jspecify.annotations.Nullable;
import scala.Function1;
import scala.Tuple2;
import scala.collection.Seq;
import scala.collection.mutable.ArrayBuffer;
import scala.runtime.BoxedUnit;

/** One fetch session of a follower, with the {@link RestingCopies} that its requests leave out. */
public final class FollowerSession {
    private static final long ABANDONED_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final RestingCopies copies;
    private final ReplicaManager replicas;

    /** So often a request has every partition, which keeps the follower in the ISR and tells it the log's start. */
    private final long wholeEveryNanos;

    private final Map<TopicIdPartition, Rest> resting = new HashMap<>();
    private final AtomicBoolean outdated = new AtomicBoolean();
    private volatile long wholeNanos = System.nanoTime();
    private volatile @Nullable Fetch latest;

    FollowerSession(RestingCopies copies, ReplicaManager replicas) {
        this.copies = copies;
        this.replicas = replicas;
        long lagMs = replicas.config().replicaLagTimeMaxMs();
        wholeEveryNanos = TimeUnit.MILLISECONDS.toNanos(Math.max(500, Math.min(2_000, lagMs / 15)));
    }

    public synchronized Fetch narrow(
            FetchParams params,
            Seq<Tuple2<TopicIdPartition, PartitionData>> all,
            ReplicaQuota quota,
            Function1<Seq<Tuple2<TopicIdPartition, FetchPartitionData>>, BoxedUnit> respond) {
        Fetch before = latest;
        Set<TopicIdPartition> hot = before == null ? Set.of() : Set.copyOf(before.filled);
        // Published first: a change from here on reaches this fetch, and an earlier one is seen below.
        Fetch fetch = new Fetch(params, quota, respond);
        latest = fetch;
        long now = System.nanoTime();
        boolean whole = outdated.getAndSet(false) || now - wholeNanos > wholeEveryNanos;
        if (whole) {
            wholeNanos = now;
            resting.clear();
        }
        Deque<Tuple2<TopicIdPartition, PartitionData>> read = new ArrayDeque<>();
        Map<TopicIdPartition, Rest> behind = fetch.behind;
        for (var each = all.iterator(); each.hasNext(); ) {
            var wanted = each.next();
            TopicIdPartition name = wanted._1();
            Rest old = resting.get(name);
            // Kafka answers a fetch of nothing at once.
            if (old != null && !read.isEmpty() && old.staysOutOf(fetch, wanted._2())) {
                continue;
            }
            resting.remove(name);
            Rest rest = watch(params.replicaId, name, wanted._2());
            if (rest != null) {
                (rest.isLevel() ? resting : behind).put(name, rest);
            }
            // Shadows wait for no backlog. But only the first with records may exceed its size, so others get that turn
            // too.
            if (rest != null && !whole && Internal.isTwinlogs(name.topic())) {
                read.addFirst(wanted);
            } else {
                read.addLast(wanted);
            }
        }
        for (var wanted : read) {
            Rest rest = behind.get(wanted._1());
            // Most that are behind lack only their last records, so those that lacked room share half of the answer.
            int sharers = hot.contains(wanted._1()) ? Math.min(behind.size(), 2 * hot.size()) : behind.size();
            fetch.partitions.addOne(rest == null ? wanted : rest.withRoom(params.maxBytes / sharers));
        }
        return fetch;
    }

    private @Nullable Rest watch(int follower, TopicIdPartition name, PartitionData asked) {
        Partition copy = copies.copy(name);
        if (copy == null) {
            return null;
        }
        Rest rest = new Rest(name, copy, asked);
        copies.watch(follower, rest);
        return rest;
    }

    void reconsider() {
        outdated.set(true);
        Fetch fetch = latest;
        if (fetch != null) {
            fetch.hurry();
        }
    }

    boolean isAbandoned() {
        return System.nanoTime() - wholeNanos > ABANDONED_NANOS;
    }

    /** A copy as the follower last asked for it. */
    final class Rest {
        final TopicIdPartition name;
        private final Partition copy;
        private final PartitionData asked;
        private final long sinceNanos = System.nanoTime();
        private volatile boolean stirred;
        private volatile @Nullable Fetch leftOutOf;

        private Rest(TopicIdPartition name, Partition copy, PartitionData asked) {
            this.name = name;
            this.copy = copy;
            this.asked = asked;
        }

        private boolean isLevel() {
            var log = copy.log();
            return log.isDefined() && log.get().logEndOffset() == asked.fetchOffset;
        }

        /** Lets a hot copy use the room in an answer that others leave. */
        private Tuple2<TopicIdPartition, PartitionData> withRoom(int bytes) {
            return HotLogs.withRoom(name, asked, Math.min(bytes, HotLogs.segmentBytes(copy)));
        }

        private boolean staysOutOf(Fetch fetch, PartitionData wanted) {
            // In this order, so that a stir either is seen here or finds the fetch.
            leftOutOf = fetch;
            if (stirred || !asked.equals(wanted)) {
                leftOutOf = null;
                return false;
            }
            return true;
        }

        boolean isAbandoned() {
            return System.nanoTime() - sinceNanos > ABANDONED_NANOS;
        }

        void stir() {
            stirred = true;
            Fetch fetch = leftOutOf;
            if (fetch != null) {
                fetch.stirred.add(this);
            }
        }

        void wake() {
            stir();
            Fetch fetch = leftOutOf;
            if (fetch != null && !isLevel()) {
                fetch.hurry();
            }
        }
    }

    /** One request. Kafka gets the partitions that do not rest, and its answer is completed with those that stirred. */
    public final class Fetch implements Function1<Seq<Tuple2<TopicIdPartition, FetchPartitionData>>, BoxedUnit> {
        public final ArrayBuffer<Tuple2<TopicIdPartition, PartitionData>> partitions = new ArrayBuffer<>();

        private final FetchParams params;
        private final ReplicaQuota quota;
        private final Function1<Seq<Tuple2<TopicIdPartition, FetchPartitionData>>, BoxedUnit> respond;
        private final Set<Rest> stirred = ConcurrentHashMap.newKeySet();
        private final Map<TopicIdPartition, Rest> behind = new HashMap<>();
        /** The copies that had more than the follower asked for. */
        private final Set<TopicIdPartition> filled = ConcurrentHashMap.newKeySet();

        private volatile @Nullable DelayedOperation waiting;
        private volatile boolean urgent;

        private Fetch(
                FetchParams params,
                ReplicaQuota quota,
                Function1<Seq<Tuple2<TopicIdPartition, FetchPartitionData>>, BoxedUnit> respond) {
            this.params = params;
            this.quota = quota;
            this.respond = respond;
        }

        public void waitsIn(DelayedOperation operation) {
            waiting = operation;
            if (urgent) {
                operation.forceComplete();
            }
        }

        private void hurry() {
            urgent = true;
            DelayedOperation operation = waiting;
            if (operation != null) {
                operation.forceComplete();
            }
        }

        private boolean isFilled(TopicIdPartition name, FetchPartitionData data) {
            Rest rest = behind.get(name);
            return rest != null && data.records.sizeInBytes() >= rest.asked.maxBytes;
        }

        @Override
        public BoxedUnit apply(Seq<Tuple2<TopicIdPartition, FetchPartitionData>> read) {
            ArrayBuffer<Tuple2<TopicIdPartition, PartitionData>> more = new ArrayBuffer<>();
            for (Rest rest : stirred) {
                if (rest.leftOutOf == this) {
                    more.addOne(new Tuple2<>(rest.name, rest.asked));
                }
            }
            ArrayBuffer<Tuple2<TopicIdPartition, FetchPartitionData>> answer = new ArrayBuffer<>();
            answer.addAll(read);
            read.foreach(result -> isFilled(result._1(), result._2()) && filled.add(result._1()));
            replicas.readFromLog(params, more, quota, true)
                    .foreach(result -> answer.addOne(new Tuple2<>(
                            result._1(),
                            result._2()
                                    .toFetchPartitionData(replicas.isAddingReplica(
                                            result._1().topicPartition(), params.replicaId)))));
            return respond.apply(answer);
        }
    }
}
