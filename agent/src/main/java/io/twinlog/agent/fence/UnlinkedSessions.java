package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.producers.Recent;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ShareAcknowledgeRequestData;
import org.apache.kafka.common.message.ShareFetchRequestData;
import org.apache.kafka.common.requests.ShareRequestMetadata;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/** The share sessions that have named no linked topic. No link has a say in those, whatever their group is called. */
public final class UnlinkedSessions {
    private static final int MAX_REMEMBERED = 100_000;

    private record Session(@Nullable String group, @Nullable String member) {}

    private final Broker broker;

    /** A fetch names only what is new to its session, and a topic may join a link later. */
    private final Recent<Session, Set<Uuid>> topics = new Recent<>(MAX_REMEMBERED);

    UnlinkedSessions(Broker broker) {
        this.broker = broker;
    }

    /** Must see each fetch. */
    void note(Request request) {
        if (request.body().data() instanceof ShareFetchRequestData fetch
                && !fetch.topics().isEmpty()) {
            Session session = new Session(fetch.groupId(), fetch.memberId());
            Set<Uuid> before =
                    fetch.shareSessionEpoch() == ShareRequestMetadata.INITIAL_EPOCH ? Set.of() : topics.get(session);
            if (before != null) {
                topics.put(
                        session,
                        Stream.concat(before.stream(), fetch.topics().stream().map(topic -> topic.topicId()))
                                .collect(Collectors.toSet()));
            }
        }
    }

    public boolean include(Request request) {
        if (request.body().data() instanceof ShareFetchRequestData fetch) {
            return include(new Session(fetch.groupId(), fetch.memberId()));
        }
        return request.body().data() instanceof ShareAcknowledgeRequestData acknowledge
                && include(new Session(acknowledge.groupId(), acknowledge.memberId()));
    }

    private boolean include(Session session) {
        LinkView view = broker.view();
        Set<Uuid> named = topics.get(session);
        return named != null
                && named.stream()
                        .map(view.image().topics()::getTopic)
                        .allMatch(topic -> topic != null && view.linkOfTopic(topic.name()) == null);
    }
}
