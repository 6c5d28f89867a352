package io.twinlog.agent.mirror.align;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.log.Batches;
import io.twinlog.agent.log.Internals;
import io.twinlog.agent.log.Logs;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.mirror.Lineage;
import java.nio.ByteBuffer;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.network.Request;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * A copy that leaves its link aborts transactions that the writer may commit. A consumer that passes over one is given
 * the abort's epoch from there on, so that {@link ReaderRewinds} can tell it from one that has read the commit.
 */
public final class AbortedTails {
    private final Broker broker;

    public AbortedTails(Broker broker) {
        this.broker = broker;
        broker.requests().after(ApiKeys.FETCH, this::fetched);
    }

    private AbstractResponse fetched(Request request, AbstractResponse response) {
        for (var topic : ((FetchResponse) response).data().responses()) {
            for (var answer : topic.partitions()) {
                if (answer.abortedTransactions() != null
                        && !answer.abortedTransactions().isEmpty()) {
                    amend(topic, answer);
                }
            }
        }
        return response;
    }

    private void amend(FetchableTopicResponse topic, PartitionData answer) {
        TopicImage image = StandbyReaders.image(broker.view(), topic);
        Link link = image == null ? null : broker.view().linkOfTopic(image.name());
        if (image != null && (link == null || link.phase().mirrors())) {
            int writersBand = link == null ? 0 : link.generation();
            Logs.partition(broker, new TopicPartition(image.name(), answer.partitionIndex()))
                    .map(partition -> partition.leaderLogIfLocal())
                    .filter(log -> log.isDefined())
                    .ifPresent(log -> relabel(log.get(), writersBand, answer));
        }
    }

    private static void relabel(UnifiedLog log, int writersBand, PartitionData answer) {
        Lineage lineage = Logs.lineage(log);
        int band = EpochBands.bandOf(Math.max(0, lineage.position(lineage.end()).leaderEpoch()));
        long cut = lineage.startOfBand(band);
        if (band <= writersBand || answer.abortedTransactions().stream().allMatch(one -> one.firstOffset() >= cut)) {
            return;
        }
        Map<Long, Long> acrossTheCut = Internals.abortedAcross(log, cut);
        answer.abortedTransactions().stream()
                .mapToLong(aborted -> aborted.firstOffset())
                .filter(acrossTheCut::containsValue)
                .min()
                .ifPresent(first -> {
                    // The epoch is outside a batch's checksum.
                    MemoryRecords records = MemoryRecords.readableRecords(
                            ByteBuffer.wrap(Batches.whole(FetchResponse.recordsOrFail(answer))));
                    for (var batch : records.batches()) {
                        if (first <= batch.baseOffset() && batch.baseOffset() < cut) {
                            batch.setPartitionLeaderEpoch(
                                    lineage.position(cut + 1).leaderEpoch());
                        }
                    }
                    answer.setRecords(records);
                });
    }
}
