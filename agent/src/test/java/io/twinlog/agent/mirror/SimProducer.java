package io.twinlog.agent.mirror;

import static io.twinlog.agent.broker.TestBroker.PARTITION;

import io.twinlog.agent.broker.Private;
import io.twinlog.agent.log.Internals;
import io.twinlog.agent.producers.SequenceGaps;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.network.ClientInformation;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.SecurityProtocol;

/**
 * An idempotent Java producer, whose batches take a client's way into the leader's log. It has up to five without an
 * answer, retries them from the first, and numbers them anew if the first is "out of order".
 */
final class SimProducer {
    private static final int IN_FLIGHT = 5;
    private static final Field SENDER = Private.field(SequenceGaps.class, "sender");
    private static final Method NOTE_REFUSAL = Private.method(
            SequenceGaps.class,
            "noteRefusal",
            RequestContext.class,
            TopicPartition.class,
            PartitionProduceResponse.class);
    private static final RequestContext CLIENT = new RequestContext(
            new RequestHeader(ApiKeys.PRODUCE, ApiKeys.PRODUCE.latestVersion(), "client", 0),
            "connection",
            InetAddress.getLoopbackAddress(),
            KafkaPrincipal.ANONYMOUS,
            new ListenerName("CLIENTS"),
            SecurityProtocol.PLAINTEXT,
            new ClientInformation("apache-kafka-java", "4.4.0"),
            false);

    private final SimWorld world;
    private final Deque<Batch> open = new ArrayDeque<>();
    private long id = 1000;
    private short epoch;
    private int nextSequence;

    private static final class Batch {
        final SimpleRecord[] records;
        int sequence;
        boolean renumbered;
        /** The leader that will answer once its high watermark has reached {@link #end}; null if no answer will come. */
        SimBroker leader;

        int leaderEpoch;
        long end;

        Batch(SimpleRecord[] records) {
            this.records = records;
        }
    }

    SimProducer(SimWorld world) {
        this.world = world;
    }

    /** Its open batches have timed out, and the application starts it again. */
    void restart() {
        open.clear();
        id++;
        epoch = 0;
        nextSequence = 0;
    }

    /** Sends a new batch, whatever became of the earlier ones. Some requests and answers are lost. */
    void send(RandomGenerator random) {
        takeAnswers();
        if (open.size() == IN_FLIGHT) {
            retry();
            return;
        }
        Batch batch = new Batch(world.records(random));
        number(batch);
        open.add(batch);
        if (random.nextInt(8) > 0 && offer(batch) && random.nextInt(3) == 0) {
            batch.leader = null;
        }
    }

    /** As in any Kafka, the writer's second unclean election can bring back a batch that has been numbered anew. */
    void electedUncleanly() {
        if (open.stream().anyMatch(batch -> batch.renumbered)) {
            restart();
        }
    }

    void retry() {
        takeAnswers();
        for (Batch batch : List.copyOf(open)) {
            if (!offer(batch)) {
                break;
            }
        }
    }

    private void number(Batch batch) {
        batch.sequence = nextSequence;
        batch.leader = null;
        nextSequence += batch.records.length;
    }

    private void takeAnswers() {
        SimBroker leader = world.openLeader();
        // As in any Kafka, a retry is not known for one once its first copy has been deleted or compacted away.
        if (leader != null
                && open.stream()
                        .anyMatch(batch ->
                                world.promises.ledger.wasRemoved(leader.log(), batch.records[0].timestamp()))) {
            restart();
        }
        while (leader != null
                && !open.isEmpty()
                && open.peek().leader == leader
                && open.peek().leaderEpoch == leader.cluster.state().leaderEpoch
                && open.peek().end <= leader.log().highWatermark()) {
            open.remove();
        }
    }

    /** Returns whether the leader has it. */
    private boolean offer(Batch batch) {
        SimBroker leader = world.openLeader();
        batch.leader = null;
        if (leader == null) {
            return false;
        }
        int leaderEpoch = leader.cluster.state().leaderEpoch;
        List<SimLedger.Entry> before = world.promises.ledger.read(leader.log());
        try {
            long offset = leader.call(() -> append(leader, batch, leaderEpoch));
            world.promises.checkStoredOnce(leader, before, id, batch.records[0].timestamp(), offset);
            batch.leader = leader;
            batch.leaderEpoch = leaderEpoch;
            batch.end = offset + batch.records.length;
            return true;
        } catch (ApiException e) {
            var answer = new PartitionProduceResponse()
                    .setErrorCode(Errors.forException(e).code());
            leader.run(() -> NOTE_REFUSAL.invoke(leader.sequences, CLIENT, PARTITION, answer));
            if (answer.errorCode() == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.code() && batch == open.peek()) {
                epoch++;
                nextSequence = 0;
                open.forEach(this::number);
                open.forEach(each -> each.renumbered = true);
            }
            return false;
        }
    }

    @SuppressWarnings("unchecked")
    private long append(SimBroker leader, Batch batch, int leaderEpoch) throws Exception {
        ((ThreadLocal<RequestContext>) SENDER.get(leader.sequences)).set(CLIENT);
        MemoryRecords records =
                MemoryRecords.withIdempotentRecords(Compression.NONE, id, epoch, batch.sequence, batch.records);
        long offset = leader.log().appendAsLeader(records, leaderEpoch).firstOffset();
        Internals.raiseHighWatermark(leader.partition, leader.log());
        return offset;
    }
}
