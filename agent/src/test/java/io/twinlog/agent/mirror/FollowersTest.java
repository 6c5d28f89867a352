package io.twinlog.agent.mirror;

import static io.twinlog.agent.broker.TestBroker.PARTITION;
import static java.util.concurrent.TimeUnit.SECONDS;
import static net.bytebuddy.matcher.ElementMatchers.named;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.agent.broker.LastRun;
import io.twinlog.agent.broker.Levels;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Private;
import io.twinlog.agent.broker.TestBroker;
import io.twinlog.agent.broker.Unconfirmed;
import io.twinlog.agent.mirror.copy.Plan;
import io.twinlog.agent.mirror.replicas.Absences;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.StateCodec;
import io.twinlog.core.mirror.Lineage;
import io.twinlog.core.store.Json;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import kafka.cluster.Partition;
import kafka.server.BrokerIdAndFetcherId;
import kafka.server.InitialFetchState;
import kafka.server.ReplicaFetcherThread;
import net.bytebuddy.ByteBuddy;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.server.LeaderEndPoint;
import org.apache.kafka.server.network.BrokerEndPoint;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import scala.Option;
import scala.jdk.javaapi.CollectionConverters;

/** Kafka's own fetcher, with its hook, on a follower of the standby. */
class FollowersTest extends WithBroker {
    private static final int LEADER = 2;
    private static final int EPOCH = 5;
    private static final long END = 1000;
    private static final BrokerEndPoint SOURCE = new BrokerEndPoint(LEADER, "localhost", -1);
    private static final Link LINK = TestBroker.mirrored("link");

    private Partition partition;
    private UnifiedLog log;
    private ReplicaFetcherThread fetcher;
    private volatile MemoryRecords answer;

    @ParameterizedTest
    @ValueSource(strings = {"delete", "compact"})
    void aTornAnswerIsDroppedWhereverTheZerosBeginAndEnd(String cleanup) throws Exception {
        follow(cleanup);
        int size = batch(0, 0, "next").sizeInBytes();
        // Zeros from the start of the first or the second batch, or from inside one that was half read.
        for (int from : new int[] {0, size, size + 20}) {
            for (int to = from + 1; to <= 2 * size; to++) {
                long end = log.logEndOffset();
                byte[] whole = twoBatches(end);
                byte[] torn = whole.clone();
                Arrays.fill(torn, from, to, (byte) 0);
                if (!Arrays.equals(torn, whole)) {
                    append(torn);
                    assertThat(log.logEndOffset())
                            .as("zeros from %d to %d", from, to)
                            .isEqualTo(end);
                }
                append(whole);
                assertThat(log.logEndOffset()).isEqualTo(end + 2);
            }
        }
    }

    @Test
    void damageThatStaysIsLeftToKafka() throws Exception {
        follow("delete");
        append(new byte[100]);

        assertThatThrownBy(() -> append(new byte[100])).isInstanceOf(CorruptRecordException.class);
    }

    @Test
    void aReplicaIsNotEmptiedInTheMiddleOfItsFetchersAppend() throws Exception {
        follow("compact");
        var past = new Plan.Past(LinkView.id(log), new Lineage(0, 0, List.of()));
        node.see(
                LINK,
                Map.of(
                        StateCodec.NOTES + TestBroker.ID + ".note",
                        Json.write(new Absences.Note(0, List.of(past), true))));
        answer = batch(END, 0, "late");
        CompletableFuture<Void> fetch;
        CompletableFuture<Void> newEpoch;

        // The fetcher takes this monitor after it has compared the answer with the log's end.
        synchronized (Private.field(Partition.class, "futureLogLock").get(partition)) {
            AtomicReference<Thread> fetching = new AtomicReference<>();
            fetch = inThread(() -> {
                fetching.set(Thread.currentThread());
                fetch();
            });
            until(() -> fetching.get() != null && isAppending(fetching.get()));
            newEpoch = inThread(() -> {
                PartitionRegistration state = TestBroker.ledBy(LEADER, EPOCH + 1);
                MirrorHooks.afterFollowing(node.host(state), state, true);
            });
            until(() -> newEpoch.isDone() || fetcher.partitionMapLock().hasQueuedThreads());
        }
        CompletableFuture.allOf(fetch, newEpoch).get(60, SECONDS);

        assertThat(contents(log)).isEmpty();
    }

    @Test
    void aReplicaThatStartsAgainKeepsNothingOfItsOldCopyOnAnotherDisk() throws Exception {
        follow("compact");
        String target = node.directories.get(1).getPath();
        node.replicas.logManager().maybeUpdatePreferredLogDir(PARTITION, target);
        partition.maybeCreateFutureReplica(target, (dir, name) -> Optional.empty(), partition.topicId());
        partition.appendRecordsToFollowerOrFutureReplica(batch(END - 1, 0, "old"), true, EPOCH);
        partition.truncateFullyAndStartAt(0, false, Optional.empty());

        append(twoBatches(END));

        assertThat(contents(partition.futureLocalLogOrException())).isEmpty();
    }

    private static boolean isAppending(Thread thread) {
        return Arrays.stream(thread.getStackTrace())
                .anyMatch(frame -> frame.getMethodName().equals("appendRecordsToFollowerOrFutureReplica"));
    }

    private void follow(String cleanup) throws Exception {
        node = new TestBroker(folder, Map.of("cleanup.policy", cleanup));
        node.see(LINK, Map.of());
        node.broker.provide(Levels.class, SimKafka.proxy(Levels.class, (method, all) -> null));
        node.broker.provide(LastRun.class, SimKafka.proxy(LastRun.class, (method, all) -> false));
        node.broker.provide(Unconfirmed.class, SimKafka.proxy(Unconfirmed.class, (method, all) -> false));
        MirrorHooks.mirror = new Mirror(node.broker);
        partition = node.host(TestBroker.ledBy(LEADER, EPOCH));
        log = partition.localLogOrException();
        log.appendAsFollower(batch(END - 1, 0, "old"), EPOCH);

        Object leader = Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {LeaderEndPoint.class},
                (self, method, arguments) -> switch (method.getName()) {
                    case "brokerEndPoint" -> SOURCE;
                    case "isTruncationOnFetchSupported" -> true;
                    case "fetch" -> Map.of(PARTITION, data(answer));
                    default -> throw new UnsupportedOperationException(method.getName());
                });
        var fetchers = node.replicas.replicaFetcherManager();
        fetcher = (ReplicaFetcherThread) new ByteBuddy()
                .subclass(ReplicaFetcherThread.class)
                .method(named("processPartitionData"))
                .intercept(Advice.to(MirrorAdvice.FollowerAppend.class))
                .make()
                .load(getClass().getClassLoader())
                .getLoaded()
                .getConstructors()[0]
                .newInstance(
                        "fetcher",
                        leader,
                        node.replicas.config(),
                        fetchers.failedPartitions(),
                        node.replicas,
                        node.quotas.follower(),
                        "");
        fetchers.fetcherThreadMap().put(new BrokerIdAndFetcherId(LEADER, 0), fetcher);
        fetcher.addPartitions(CollectionConverters.asScala(
                Map.of(PARTITION, new InitialFetchState(Option.apply(TestBroker.TOPIC_ID), SOURCE, EPOCH, END))));
    }

    private void fetch() {
        var wanted =
                Map.of(PARTITION, new FetchRequest.PartitionData(TestBroker.TOPIC_ID, END, 0, 1, Optional.of(EPOCH)));
        fetcher.processFetchRequest(wanted, FetchRequest.Builder.forConsumer((short) 12, 0, 0, wanted));
    }

    private void append(byte[] records) {
        fetcher.processPartitionData(
                PARTITION, log.logEndOffset(), EPOCH, data(MemoryRecords.readableRecords(ByteBuffer.wrap(records))));
    }

    private static FetchResponseData.PartitionData data(MemoryRecords records) {
        return new FetchResponseData.PartitionData().setRecords(records);
    }

    private static byte[] twoBatches(long offset) {
        ByteBuffer first = batch(offset, 0, "next").buffer();
        return ByteBuffer.allocate(2 * first.remaining())
                .put(first)
                .put(batch(offset + 1, 0, "next").buffer())
                .array();
    }
}
