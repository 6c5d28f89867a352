package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.Leases;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import io.twinlog.core.producers.Recent;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/**
 * Keeps consumers from the records that a rejoin may truncate. An old writer does not know the cuts, so they get none.
 *
 * <p>Other readers are sent copies. Kafka hands the socket the file's own pages, and a truncation fills those with zeros
 * until the reader has taken them, which it reports as a corrupt record.
 */
public final class SuffixAnswers implements Component {
    /** Of one answer. A reader that is sent more than this is far from the log's end. */
    private static final int MAX_COPIED_BYTES = 16 << 20;

    private static final int MAX_REMEMBERED = 100_000;

    private final Broker broker;
    private final OldEnds ends;

    /** The connections whose last answer had only withheld records. */
    private final Recent<String, Boolean> waiting = new Recent<>(MAX_REMEMBERED);

    public SuffixAnswers(Broker broker) {
        this.broker = broker;
        ends = new OldEnds(broker);
        broker.requests().before(ApiKeys.FETCH, this::pace);
        broker.requests().after(ApiKeys.FETCH, this::amend);
    }

    /** Kafka finds records, and would answer such a consumer as fast as it can ask. */
    private boolean pace(Request request) {
        if (broker.view().links().stream().anyMatch(this::mayHaveSuffix)
                && waiting.remove(request.context().connectionId) != null) {
            request.body(FetchRequest.class).data().setMinBytes(Integer.MAX_VALUE);
        }
        return false;
    }

    private AbstractResponse amend(Request request, AbstractResponse response) {
        LinkView view = broker.view();
        if (view.links().stream().noneMatch(this::mayHaveSuffix)) {
            return response;
        }
        boolean consumer = !request.body(FetchRequest.class).isFromFollower() && !Clients.isTwinlog(request.context());
        boolean withheld = false;
        int left = MAX_COPIED_BYTES;
        for (var topic : ((FetchResponse) response).data().responses()) {
            TopicImage image = view.image().topics().getTopic(topic.topicId());
            // Newer requests give only the ID, which a broker that has just started may not know.
            String name = image == null ? topic.topic() : image.name();
            Link link = name == null ? null : view.linkOfTopic(name);
            if (name == null || link == null || !mayHaveSuffix(link)) {
                continue;
            }
            for (var partition : topic.partitions()) {
                if (consumer
                        && partition.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()
                        && Clients.checksItsPosition(request)
                        && ends.mayBeShort(request, link, new TopicPartition(name, partition.partitionIndex()))) {
                    // These check their position after the rejoin. Others notice a truncation only by this error.
                    partition.setErrorCode(Errors.OFFSET_NOT_AVAILABLE.code());
                } else if (consumer
                        && FetchResponse.recordsSize(partition) > 0
                        && (link.phase().writerSide()
                                || awaitsTruncation(
                                        broker, link, new TopicPartition(name, partition.partitionIndex())))) {
                    partition.setRecords(MemoryRecords.EMPTY);
                    withheld = true;
                } else if (partition.records() instanceof FileRecords file && file.sizeInBytes() <= left) {
                    left -= file.sizeInBytes();
                    partition.setRecords(copyOf(file));
                }
            }
        }
        if (withheld && isEmpty((FetchResponse) response)) {
            waiting.put(request.context().connectionId, true);
        }
        return response;
    }

    private static boolean isEmpty(FetchResponse response) {
        return response.data().responses().stream()
                .flatMap(topic -> topic.partitions().stream())
                .allMatch(partition -> FetchResponse.recordsSize(partition) == 0);
    }

    /** A writer without a lease may have been deposed without knowing it. */
    private boolean mayHaveSuffix(Link link) {
        return link.phase() == Phase.DEPOSED
                || link.phase() == Phase.REJOINING
                || (link.phase().takesWrites() && !broker.service(Leases.class).holds(link));
    }

    /** An old writer's log has lost its suffix once it has a record of the new writer, or the rejoin has ended. */
    public static boolean awaitsTruncation(Broker broker, @Nullable Link link, TopicPartition partition) {
        if (link == null || link.phase() != Phase.REJOINING || !link.state().hasRejoinOrder()) {
            return false;
        }
        var log = broker.server().replicaManager().localLog(partition);
        return log.isDefined() && EpochBands.bandOf(log.get().latestEpoch().orElse(0)) < link.generation();
    }

    /** A file that has been truncated already is left to Kafka, which then closes the connection. */
    private static Records copyOf(FileRecords file) {
        try {
            long size = file.channel().size();
            ByteBuffer bytes = ByteBuffer.allocate(file.sizeInBytes());
            file.readInto(bytes, 0);
            boolean whole = bytes.limit() == bytes.capacity() && file.channel().size() >= size;
            return whole ? MemoryRecords.readableRecords(bytes) : file;
        } catch (IOException e) {
            return file;
        }
    }
}
