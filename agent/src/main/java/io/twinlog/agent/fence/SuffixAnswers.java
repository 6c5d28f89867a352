package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.Leases;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.network.Request;

/**
 * Sends copies of the records that a rejoin may truncate. Kafka hands the socket the file's own pages, and a truncation
 * fills those with zeros until the reader has taken them, which it reports as a corrupt record.
 */
public final class SuffixAnswers implements Component {
    /** Of one answer. A reader that is sent more than this is far from the log's end. */
    private static final int MAX_COPIED_BYTES = 16 << 20;

    private final Broker broker;

    public SuffixAnswers(Broker broker) {
        this.broker = broker;
        broker.requests().after(ApiKeys.FETCH, this::copy);
    }

    private AbstractResponse copy(Request request, AbstractResponse response) {
        LinkView view = broker.view();
        if (view.links().stream().noneMatch(this::mayHaveSuffix)) {
            return response;
        }
        int left = MAX_COPIED_BYTES;
        for (var topic : ((FetchResponse) response).data().responses()) {
            TopicImage image = view.image().topics().getTopic(topic.topicId());
            // Newer requests give only the ID, which a broker that has just started may not know.
            String name = image == null ? topic.topic() : image.name();
            Link link = name == null ? null : view.linkOfTopic(name);
            if (link == null || !mayHaveSuffix(link)) {
                continue;
            }
            for (var partition : topic.partitions()) {
                if (partition.records() instanceof FileRecords file && file.sizeInBytes() <= left) {
                    left -= file.sizeInBytes();
                    partition.setRecords(copyOf(file));
                }
            }
        }
        return response;
    }

    /** A writer without a lease may have been deposed without knowing it. */
    private boolean mayHaveSuffix(Link link) {
        return link.phase() == Phase.DEPOSED
                || link.phase() == Phase.REJOINING
                || (link.phase().takesWrites() && !broker.service(Leases.class).holds(link));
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
