package io.twinlog.agent.groups.coordinator;

import io.twinlog.agent.broker.Broker;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.Link;
import io.twinlog.core.producers.Recent;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DeleteGroupsResponse;
import org.apache.kafka.network.Request;

/** A group's deletion has taken effect even if its answer is withdrawn. The retry must not be told that there is no such group. */
public final class RetriedDeletions {
    /** Twice the time for which an admin client retries by default. */
    private static final Duration RETRYING = Duration.ofMinutes(2);

    private static final int MAX_REMEMBERED = 100_000;

    private final Broker broker;

    /** Those of which no client has been told. */
    private final Recent<Deletion, Long> deletedNanos = new Recent<>(MAX_REMEMBERED);

    /** A failover may undo it, so it counts only in its own generation. */
    private record Deletion(String group, UUID link, int generation) {}

    public RetriedDeletions(Broker broker) {
        this.broker = broker;
        broker.requests().hold(ApiKeys.DELETE_GROUPS, this::deleted);
        broker.requests().after(ApiKeys.DELETE_GROUPS, this::told);
    }

    /** Before the gate, so that the retry's answer waits for the standby too. */
    private CompletableFuture<?> deleted(Request request, AbstractResponse response) {
        forEach(response, (result, deletion) -> {
            Long earlier = deletedNanos.get(deletion);
            if (result.errorCode() == Errors.NONE.code()) {
                deletedNanos.put(deletion, System.nanoTime());
            } else if (result.errorCode() == Errors.GROUP_ID_NOT_FOUND.code()
                    && earlier != null
                    && System.nanoTime() - earlier < RETRYING.toNanos()) {
                result.setErrorCode(Errors.NONE.code());
            }
        });
        return CompletableFuture.completedFuture(Done.DONE);
    }

    private AbstractResponse told(Request request, AbstractResponse response) {
        forEach(response, (result, deletion) -> {
            if (result.errorCode() == Errors.NONE.code()) {
                deletedNanos.remove(deletion);
            }
        });
        return response;
    }

    private void forEach(AbstractResponse response, BiConsumer<DeletableGroupResult, Deletion> action) {
        for (DeletableGroupResult result :
                ((DeleteGroupsResponse) response).data().results()) {
            Link link = broker.view().linkOfGroup(result.groupId());
            if (link != null && link.state().inOffice()) {
                action.accept(result, new Deletion(result.groupId(), link.spec().id(), link.generation()));
            }
        }
    }
}
