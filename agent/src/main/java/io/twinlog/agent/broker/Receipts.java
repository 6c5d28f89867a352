package io.twinlog.agent.broker;

import io.twinlog.core.link.Link;
import io.twinlog.core.receipts.Hearing;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;

/**
 * On the writer: what each link's standby holds of the logs that this broker leads. A linked topic's high watermark
 * waits for that by itself. The coordinators' two logs are shared by all links and their watermarks wait for none, so
 * whatever rests on them must wait here.
 */
public interface Receipts {
    /**
     * Ends once the standby holds a log up to its present local mark, or the link may do without that. It has ended
     * already if the link holds nothing. It fails with Kafka's {@code NotLeaderOrFollowerException} once this broker
     * does not lead the log as the link's writer, and has no time limit. It may end on any thread, but under no lock.
     *
     * @param log one of the link's partitions, or of either coordinator's log under Kafka's name
     */
    CompletableFuture<Void> crossed(Link link, TopicPartition log);

    /** The same, for the records below an offset. */
    CompletableFuture<Void> crossed(Link link, TopicPartition log, long endOffset);

    /** Whether some log that this broker leads has not kept up lately, so that the link must not yet hold them all. */
    boolean lagsBehind(Link link);

    /** Which of the standby's brokers this one is in touch with. */
    Hearing hearing(Link link);

    /** Why some log of this cluster may lack what the standby holds, so that the link must not degrade. */
    Optional<String> mayBeShort(Link link);
}
