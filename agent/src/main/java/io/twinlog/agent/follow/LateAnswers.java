package io.twinlog.agent.follow;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Withdrawals;
import io.twinlog.agent.broker.Write;
import io.twinlog.agent.fence.Listeners;
import io.twinlog.agent.fence.Name;
import io.twinlog.core.link.Duty;
import io.twinlog.core.link.Followed;
import io.twinlog.core.link.Link;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ShareFetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.network.Request;

/**
 * Takes leader epochs out of answers to requests that came in before this cluster became the standby. A standby's epochs
 * are above the new writer's, and a client that has heard one discards the new writer's metadata as stale, for good.
 */
public final class LateAnswers {
    private static final int NONE = -1;

    private final Broker broker;
    private final Listeners listeners;

    LateAnswers(Broker broker, Listeners listeners) {
        this.broker = broker;
        this.listeners = listeners;
    }

    void register() {
        broker.provide(LateAnswers.class, this);
        on(ApiKeys.FETCH, FetchResponseData.class, data -> {
            data.nodeEndpoints().clear();
            data.responses().stream()
                    .flatMap(topic -> topic.partitions().stream())
                    .forEach(partition -> partition
                            .setPreferredReadReplica(NONE)
                            .currentLeader()
                            .setLeaderId(NONE)
                            .setLeaderEpoch(NONE));
        });
        on(ApiKeys.SHARE_FETCH, ShareFetchResponseData.class, data -> {
            data.nodeEndpoints().clear();
            data.responses().stream()
                    .flatMap(topic -> topic.partitions().stream())
                    .forEach(partition ->
                            partition.currentLeader().setLeaderId(NONE).setLeaderEpoch(NONE));
        });
        on(ApiKeys.METADATA, MetadataResponseData.class, data -> {
            if (broker.clusterId().equals(data.clusterId())) {
                data.topics().stream()
                        .flatMap(topic -> topic.partitions().stream())
                        .forEach(partition -> partition.setLeaderEpoch(NONE));
            }
        });
        for (ApiKeys api : List.of(ApiKeys.LIST_OFFSETS, ApiKeys.SHARE_ACKNOWLEDGE)) {
            broker.requests()
                    .after(api, (request, response) -> isLate(request) ? Withdrawals.answer(request) : response);
        }
    }

    public void hideLeaders(Write write, ProduceResponse response) {
        Followed followed = listeners.of(write.request());
        if (followed != null && followed.isShared()) {
            LinkView view = broker.view();
            response.data().responses().stream()
                    .filter(topic -> view.duty(Name.ofTopic(view, topic.name(), topic.topicId())
                                    .name())
                            instanceof Duty.Copying)
                    .flatMap(topic -> topic.partitionResponses().stream())
                    .forEach(partition ->
                            partition.currentLeader().setLeaderId(NONE).setLeaderEpoch(NONE));
        } else if (isLate(write.request())) {
            response.data().nodeEndpoints().clear();
            response.data().responses().stream()
                    .flatMap(topic -> topic.partitionResponses().stream())
                    .forEach(partition ->
                            partition.currentLeader().setLeaderId(NONE).setLeaderEpoch(NONE));
        }
    }

    private <T> void on(ApiKeys api, Class<T> type, Consumer<T> edit) {
        broker.requests().after(api, (request, response) -> {
            if (isLate(request)) {
                edit.accept(type.cast(response.data()));
            }
            return response;
        });
    }

    /** Of several links, a share group reads one. {@link SharedAnswers} and {@link SharedDirections} go by partition for the rest. */
    private boolean isLate(Request request) {
        Followed followed = listeners.of(request);
        ApiKeys api = request.header().apiKey();
        if (followed == null
                || (followed.isShared() && api != ApiKeys.SHARE_FETCH && api != ApiKeys.SHARE_ACKNOWLEDGE)) {
            return false;
        }
        Link link = listeners.followed(request);
        return link != null && link.phase().mirrors();
    }
}
