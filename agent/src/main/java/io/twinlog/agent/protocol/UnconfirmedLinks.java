package io.twinlog.agent.protocol;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Health;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Unconfirmed;
import io.twinlog.core.flip.OldMetadata;
import io.twinlog.core.link.Link;
import io.twinlog.core.report.Problem;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/**
 * Joins {@link OldMetadata} to a broker. Such a link's logs count as in doubt, which closes its topics and a writer's
 * coordinators. A standby's offsets are withheld here.
 */
final class UnconfirmedLinks implements Unconfirmed {
    /** An ordinary start is confirmed well within this. */
    private static final Duration UNREPORTED = Duration.ofSeconds(10);

    /** A client then looks for the coordinator again, which may lead it to the writer. */
    private static final Errors RETRY = Errors.COORDINATOR_NOT_AVAILABLE;

    private final Broker broker;
    private final OldMetadata old;
    private final LongSupplier nanos;
    private volatile @Nullable Long startedNanos;

    UnconfirmedLinks(Broker broker, OldMetadata old, LongSupplier nanos) {
        this.broker = broker;
        this.old = old;
        this.nanos = nanos;
        broker.requests().after(ApiKeys.OFFSET_FETCH, this::fetched);
        broker.health().register(this::report);
    }

    /** Before Kafka applies the view's leaders. */
    void see(LinkView view) {
        if (startedNanos == null && broker.isCurrent(view)) {
            startedNanos = nanos.getAsLong();
            view.links().forEach(link -> old.disksAreCurrent(link, false));
            old.startedWith(view.links());
        }
    }

    @Override
    public boolean includes(Link link) {
        return old.includes(link);
    }

    @Override
    public boolean includesAny() {
        return old.includesAny();
    }

    @Override
    public void permissionsCopied(String peerClusterId) {
        old.permissionsCopied(peerClusterId);
    }

    @Override
    public void disksAreCurrent(Link link) {
        old.disksAreCurrent(link, true);
    }

    private boolean isClosedStandby(@Nullable Link link) {
        return link != null && !link.state().inOffice() && includes(link);
    }

    private AbstractResponse fetched(Request request, AbstractResponse response) {
        if (!includesAny()) {
            return response;
        }
        LinkView view = broker.view();
        OffsetFetchRequest asked = request.body(OffsetFetchRequest.class);
        if (asked.version() < OffsetFetchRequest.BATCH_MIN_VERSION) {
            return isClosedStandby(view.linkOfGroup(asked.data().groupId()))
                    ? asked.getErrorResponse(0, RETRY.exception())
                    : response;
        }
        for (var group : ((OffsetFetchResponse) response).data().groups()) {
            if (isClosedStandby(view.linkOfGroup(group.groupId()))) {
                group.setErrorCode(RETRY.code()).setTopics(List.of());
            }
        }
        return response;
    }

    private void report(Link link, Health.Report report) {
        Long since = startedNanos;
        if (since != null && nanos.getAsLong() - since > UNREPORTED.toNanos() && isClosedStandby(link)) {
            report.problems()
                    .add(
                            new Problem(
                                    "unconfirmed",
                                    false,
                                    "Cluster " + broker.clusterId()
                                            + " has restarted as a whole and may be a backup, so it serves none of the link's records or offsets.",
                                    "It opens by itself once it reaches the writer. A failover opens it too, with the permissions that it has."));
        }
    }
}
