package io.twinlog.agent.mirror;

import static io.twinlog.agent.broker.TestBroker.PARTITION;
import static io.twinlog.agent.broker.TestBroker.TOPIC_ID;

import io.twinlog.agent.log.RemoteTier;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import kafka.server.BrokerIdAndFetcherId;
import kafka.server.InitialFetchState;
import kafka.server.ReplicaFetcherThread;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.server.LeaderEndPoint;
import org.apache.kafka.server.PartitionFetchState;
import org.apache.kafka.server.ReplicaFetch;
import org.apache.kafka.server.ResultWithPartitions;
import org.apache.kafka.server.common.OffsetAndEpoch;
import org.apache.kafka.server.log.remote.storage.RemoteStorageException;
import org.apache.kafka.server.network.BrokerEndPoint;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.apache.kafka.server.storage.log.FetchParams;
import org.apache.kafka.storage.internals.log.LogReadInfo;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import scala.Option;
import scala.jdk.javaapi.CollectionConverters;

/** Kafka's own fetcher, run by hand, which reads its leader's partition without a network. */
final class SimFetcher {
    private final SimBroker follower;
    private final SimBroker leader;
    private final int leaderEpoch;
    private final BrokerEndPoint source;
    private final ReplicaFetcherThread thread;
    private FetchRequest.PartitionData wanted;

    SimFetcher(SimBroker follower, SimBroker leader, int leaderEpoch) {
        this.follower = follower;
        this.leader = leader;
        this.leaderEpoch = leaderEpoch;
        source = new BrokerEndPoint(leader.id, "localhost", -1);
        SimKafka kafka = follower.kafka;
        var fetchers = kafka.replicas.replicaFetcherManager();
        thread = new ReplicaFetcherThread(
                "fetcher",
                SimKafka.proxy(LeaderEndPoint.class, this::answer),
                kafka.config,
                fetchers.failedPartitions(),
                kafka.replicas,
                kafka.quotas.follower(),
                "");
        fetchers.fetcherThreadMap().put(new BrokerIdAndFetcherId(0, 0), thread);
        UnifiedLog log = follower.log();
        long start = log.latestEpoch().isPresent() ? log.logEndOffset() : log.highWatermark();
        thread.addPartitions(CollectionConverters.asScala(
                Map.of(PARTITION, new InitialFetchState(Option.apply(TOPIC_ID), source, leaderEpoch, start))));
    }

    void fetch() {
        // Kafka's own followers give up on a new leader whose high watermark is still below a start inside a batch.
        boolean unsettled = leader.up
                && leader.log().highWatermark() < leader.log().logStartOffset()
                && !follower.cluster.isInSync(follower);
        if (leader.up && !unsettled) {
            follower.cluster.world.promises.noteReturn(follower, leader);
            follower.cluster.world.promises.noteMissedTombstones(follower, leader);
            thread.doWork();
            SimPromises.require(
                    "followers-go-on",
                    !follower.kafka
                            .replicas
                            .replicaFetcherManager()
                            .failedPartitions()
                            .contains(PARTITION),
                    () -> "Kafka gave up replicating to " + follower);
        }
    }

    boolean wasServedAt(long logEnd) {
        if (follower.cluster.world.pushed) {
            var heard = leader.partition.getReplica(follower.id);
            return heard.isDefined() && heard.get().stateSnapshot().logEndOffset() == logEnd;
        }
        return wanted != null && wanted.fetchOffset == logEnd;
    }

    @SuppressWarnings("unchecked")
    private Object answer(String method, Object[] arguments) {
        return switch (method) {
            case "brokerEndPoint" -> source;
            case "isTruncationOnFetchSupported" -> true;
            case "buildFetch" -> request(((Map<TopicPartition, PartitionFetchState>) arguments[0]).get(PARTITION));
            case "fetch" ->
                follower.cluster.world.pushed
                        ? follower.pushFrom(leader).exchange(wanted)
                        : Map.of(PARTITION, read(leader, follower.id, FetchIsolation.LOG_END, wanted));
            case "fetchEarliestOffset" -> new OffsetAndEpoch(leader.log().logStartOffset(), leaderEpoch);
            case "fetchEarliestLocalOffset" -> {
                long start = leader.log().localLogStartOffset();
                yield new OffsetAndEpoch(
                        start,
                        leader.log().leaderEpochCache().epochForOffset(start).orElse(-1));
            }
            case "fetchLatestOffset" -> new OffsetAndEpoch(leader.log().logEndOffset(), leaderEpoch);
            case "fetchEpochEndOffsets" -> {
                int last = ((Map<TopicPartition, OffsetForLeaderPartition>) arguments[0])
                        .get(PARTITION)
                        .leaderEpoch();
                yield Map.of(
                        PARTITION,
                        leader.call(() -> leader.partition.lastOffsetForLeaderEpoch(Optional.empty(), last, true)));
            }
            default -> throw new UnsupportedOperationException(method);
        };
    }

    private ResultWithPartitions<Optional<ReplicaFetch>> request(PartitionFetchState state) {
        if (state == null || state.isTruncating()) {
            return new ResultWithPartitions<>(Optional.empty(), Set.of());
        }
        wanted = new FetchRequest.PartitionData(
                TOPIC_ID,
                state.fetchOffset(),
                follower.log().logStartOffset(),
                0,
                Optional.of(leaderEpoch),
                state.lastFetchedEpoch());
        var all = Map.of(PARTITION, wanted);
        var fetch = new ReplicaFetch(all, FetchRequest.Builder.forConsumer((short) 12, 0, 0, all));
        return new ResultWithPartitions<>(Optional.of(fetch), Set.of());
    }

    static FetchResponseData.PartitionData readForMirror(SimBroker source, UnifiedLog copy, int sourceEpoch) {
        var wanted = new FetchRequest.PartitionData(
                TOPIC_ID, copy.logEndOffset(), -1, 0, Optional.of(sourceEpoch), copy.latestEpoch());
        if (!source.cluster.world.synchronous) {
            return read(source, -1, FetchIsolation.HIGH_WATERMARK, wanted);
        }
        // As the writer's stream does, it reads up to the local mark.
        long mark = source.localMark();
        var answer = read(source, -1, FetchIsolation.LOG_END, wanted);
        MemoryRecords records = (MemoryRecords) answer.records();
        int bytes = 0;
        for (var batch : records.batches()) {
            bytes += batch.nextOffset() <= mark ? batch.sizeInBytes() : 0;
        }
        return answer.setRecords(records.slice(0, bytes)).setHighWatermark(mark);
    }

    private static FetchResponseData.PartitionData read(
            SimBroker leader, int replica, FetchIsolation isolation, FetchRequest.PartitionData wanted) {
        int bytes = leader.cluster.world.answerBytes;
        FetchParams params = new FetchParams(replica, -1, 0, 1, bytes, isolation, Optional.empty());
        var answer = new FetchResponseData.PartitionData().setRecords(MemoryRecords.EMPTY);
        try {
            return leader.call(() -> {
                LogReadInfo read =
                        leader.partition.fetchRecords(params, wanted, SimEdges.wallMillis, bytes, true, true);
                read.divergingEpoch().ifPresent(answer::setDivergingEpoch);
                if (read.fetchedData().records instanceof FileRecords file && file.sizeInBytes() > 0) {
                    ByteBuffer buffer = ByteBuffer.allocate(file.sizeInBytes());
                    file.readInto(buffer, 0);
                    answer.setRecords(MemoryRecords.readableRecords(buffer));
                }
                return answer.setHighWatermark(read.highWatermark()).setLogStartOffset(read.logStartOffset());
            });
        } catch (ApiException e) {
            UnifiedLog log = leader.log();
            if (e instanceof OffsetOutOfRangeException
                    && wanted.fetchOffset >= log.logStartOffset()
                    && wanted.fetchOffset < log.localLogStartOffset()) {
                answer.setHighWatermark(log.highWatermark()).setLogStartOffset(log.logStartOffset());
                return replica >= 0
                        ? answer.setErrorCode(Errors.OFFSET_MOVED_TO_TIERED_STORAGE.code())
                        : answer.setRecords(
                                leader.call(() -> readRemote(leader, wanted.fetchOffset, Math.min(bytes, 4096))));
            }
            return answer.setErrorCode(Errors.forException(e).code());
        }
    }

    /** As the writer's stream does, it sends nothing while the store fails. */
    static MemoryRecords readRemote(SimBroker broker, long offset, int bytes) throws IOException {
        try {
            return broker.kafka.remote.loaded
                    ? (MemoryRecords)
                            broker.kafka.remote.manager.read(RemoteTier.fetch(SimRemoteLogs.NAME, offset, bytes))
                                    .records
                    : MemoryRecords.EMPTY;
        } catch (RemoteStorageException | OffsetOutOfRangeException e) {
            return MemoryRecords.EMPTY;
        }
    }
}
