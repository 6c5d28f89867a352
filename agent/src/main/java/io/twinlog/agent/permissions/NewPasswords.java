package io.twinlog.agent.permissions;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.call.Access;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.Link;
import io.twinlog.core.permissions.ReachPermissions;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AlterUserScramCredentialsRequest;
import org.apache.kafka.network.Request;

/**
 * Answers a new password only once the other cluster has it. A client of a following listener dials both clusters, and
 * takes a refused login for final. A cluster that is away holds up the answer for a moment, and never the change.
 */
final class NewPasswords {
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private final Broker broker;
    private final Permissions permissions;

    /** To the driver: returns once the other clusters have the permissions that this one had committed. */
    record SharePermissions() implements Call<Done> {}

    NewPasswords(Broker broker, Permissions permissions) {
        this.broker = broker;
        this.permissions = permissions;
    }

    void register() {
        broker.requests().hold(ApiKeys.ALTER_USER_SCRAM_CREDENTIALS, this::crossed);
        broker.calls().serveOnDriver(SharePermissions.class, Access.NODE, (call, caller) -> share());
        broker.calls().serveOnDriver(ReachPermissions.class, Access.NODE, (call, caller) -> {
            permissions.reach(call.clusterId(), call.revision());
            return Done.DONE;
        });
    }

    private CompletableFuture<?> crossed(Request request, AbstractResponse response) {
        boolean isSet = response.errorCounts().containsKey(Errors.NONE)
                && !request.body(AlterUserScramCredentialsRequest.class)
                        .data()
                        .upsertions()
                        .isEmpty();
        return isSet
                ? broker.network().call(Address.DRIVER, new SharePermissions(), PATIENCE)
                : CompletableFuture.completedFuture(Done.DONE);
    }

    private Done share() {
        var call = new ReachPermissions(broker.clusterId(), permissions.committedRevision());
        Futures.await(Futures.all(broker.links().stream()
                .map(Link::spec)
                .map(Address::peer)
                .distinct()
                .map(peer -> broker.network().call(peer, call, PATIENCE))
                .toList()));
        return Done.DONE;
    }
}
