package io.twinlog.agent.push;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.feed.StreamField;
import io.twinlog.core.link.PartitionId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;

/**
 * On a follower: keeps several requests of one {@link PushSession} at its leader, which may therefore push before the last
 * push has been taken. Kafka's fetcher takes each push for the answer to its latest request, so this removes the parts that
 * are not.
 */
public final class PushWindow {
    /** The number of the request that last moved or dropped a partition, until the leader has heard it. */
    private final Map<PartitionId, Long> told = new HashMap<>();

    private final int size;
    private long sent;
    private long taken;
    private boolean idle = true;

    /** @param exchanges how many requests of the session Kafka's fetcher has sent, and had answered, by itself */
    public PushWindow(int size, long exchanges) {
        this.size = size;
        sent = exchanges;
        taken = exchanges;
    }

    /** What to send for one of the fetcher's requests. The window opens only while there is something to push. */
    public List<FetchRequestData> requests(FetchRequestData asked) {
        boolean changes =
                !asked.topics().isEmpty() || !asked.forgottenTopicsData().isEmpty();
        asked.topics().forEach(topic -> topic.partitions().forEach(each -> tell(topic.topicId(), each.partition())));
        asked.forgottenTopicsData().forEach(topic -> topic.partitions().forEach(index -> tell(topic.topicId(), index)));
        long wanted = idle ? (changes || underWay() == 0 ? 1 : 0) : size - underWay();
        List<FetchRequestData> requests = new ArrayList<>();
        while (requests.size() < wanted) {
            FetchRequestData request = requests.isEmpty()
                    ? asked
                    : asked.duplicate().setTopics(List.of()).setForgottenTopicsData(List.of());
            request.unknownTaggedFields().clear();
            StreamField.TAKEN.put(request, taken);
            requests.add(request);
        }
        sent += wanted;
        return requests;
    }

    private void tell(Uuid topic, int index) {
        told.put(new PartitionId(LinkView.id(topic), index), sent + 1);
    }

    private long underWay() {
        return sent - taken;
    }

    /** Takes the oldest push. The leader pushes what this removes again, once it has heard where the follower stands. */
    public void take(FetchResponseData push) {
        taken++;
        idle = push.responses().isEmpty();
        long heard = StreamField.HEARD.get(push).orElse(0);
        told.values().removeIf(request -> request <= heard);
        for (var topic : push.responses()) {
            topic.partitions().removeIf(part -> isOvertaken(topic.topicId(), part.partitionIndex()));
        }
        push.responses().removeIf(topic -> topic.partitions().isEmpty());
    }

    private boolean isOvertaken(Uuid topic, int index) {
        return told.containsKey(new PartitionId(LinkView.id(topic), index));
    }
}
