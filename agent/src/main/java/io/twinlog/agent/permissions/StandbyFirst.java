package io.twinlog.agent.permissions;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.controller.AccessCodec;
import io.twinlog.core.Call;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.link.Link;
import io.twinlog.core.permissions.Permission;
import io.twinlog.core.permissions.Stamp;
import io.twinlog.core.sync.AccessEntry;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AlterUserScramCredentialsRequest;
import org.apache.kafka.common.requests.DeleteAclsRequest;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.network.Request;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The writer refuses to withdraw a password or a right that would go on working on the standby. Nobody can tell whether the
 * standby's is the same, or is its only way in, so it is neither replaced nor deleted from here. A standby that is away
 * holds up no change. See journal/bugs/all-on-the-cluster.md.
 */
final class StandbyFirst {
    private static final Logger LOG = LoggerFactory.getLogger(StandbyFirst.class);
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    /** To this cluster's driver. The changes hold no secret. */
    record FindLeftBehind(List<Permission> changes) implements Call<LeftBehind> {}

    /** To the other cluster's driver. */
    record FindOutdated(String clusterId, List<Permission> changes) implements Call<LeftBehind> {}

    record LeftBehind(List<AccessEntry> entries) {}

    private final Broker broker;
    private final Permissions permissions;

    StandbyFirst(Broker broker, Permissions permissions) {
        this.broker = broker;
        this.permissions = permissions;
    }

    void register() {
        broker.requests().before(ApiKeys.ALTER_USER_SCRAM_CREDENTIALS, request -> review(request, this::passwords));
        broker.requests().before(ApiKeys.DELETE_ACLS, request -> review(request, this::rights));
        broker.calls().serveOnDriver(FindLeftBehind.class, Access.NODE, (call, caller) -> askStandbys(call.changes()));
        broker.calls().serveOnDriver(FindOutdated.class, Access.NODE, (call, caller) -> {
            permissions.committedRevision();
            return new LeftBehind(permissions.peer(call.clusterId()).outdatedBy(call.changes()));
        });
    }

    private boolean review(Request request, Function<Request, List<Permission>> withdrawals) {
        List<Permission> changes = written().findAny().isEmpty() ? List.of() : withdrawals.apply(request);
        if (changes.isEmpty() || !mayAlter(request)) {
            return false;
        }
        broker.requests().suspend(request, broker.threads().workers(), () -> requireNoneLeft(changes));
        return true;
    }

    /** An older standby does not date its own changes. */
    private Stream<Link> written() {
        return broker.links().stream()
                .filter(link -> link.state().inOffice() && broker.protocolWith(link) >= ProtocolVersion.SEVENTH);
    }

    private boolean mayAlter(Request request) {
        return broker.requests()
                .apis()
                .authHelper()
                .authorize(
                        request.context(),
                        AclOperation.ALTER,
                        ResourceType.CLUSTER,
                        Resource.CLUSTER_NAME,
                        false,
                        false,
                        1);
    }

    private List<Permission> passwords(Request request) {
        var asked = request.body(AlterUserScramCredentialsRequest.class).data();
        return Stream.concat(
                        asked.upsertions().stream().flatMap(set -> password(set.name(), set.mechanism(), true)),
                        asked.deletions().stream().flatMap(gone -> password(gone.name(), gone.mechanism(), false)))
                .toList();
    }

    private Stream<Permission> password(String user, byte type, boolean replaced) {
        ScramMechanism mechanism = ScramMechanism.fromType(type);
        var users = broker.view().image().scram().mechanisms().getOrDefault(mechanism, Map.of());
        return users.containsKey(user)
                ? Stream.of(new Permission(
                        AccessEntry.Kind.SCRAM, List.of(user, mechanism.name()), replaced ? "" : null, Stamp.NONE))
                : Stream.empty();
    }

    private List<Permission> rights(Request request) {
        List<AclBindingFilter> filters = request.body(DeleteAclsRequest.class).filters();
        return broker.view().image().acls().acls().values().stream()
                .filter(acl -> acl.resourceType() == ResourceType.CLUSTER)
                .filter(acl -> filters.stream().anyMatch(filter -> filter.matches(acl.toBinding())))
                .map(acl -> Permission.of(AccessCodec.of(acl), Stamp.NONE).with(null, Stamp.NONE))
                .toList();
    }

    private void requireNoneLeft(List<Permission> changes) {
        List<AccessEntry> left;
        try {
            left = broker.network()
                    .await(Address.DRIVER, new FindLeftBehind(changes), PATIENCE)
                    .entries();
        } catch (NoAnswer | Refusal e) {
            LOG.warn("A password or a right is withdrawn without asking the standby: reason={}", e.getMessage());
            return;
        }
        if (!left.isEmpty()) {
            throw new PolicyViolationException("Nothing was changed, since the standby would go on accepting "
                    + AccessProblems.names(left)
                    + ". Make this change there first, and then here within 15 minutes. If each cluster has its own"
                    + " principal of that name, use 'twinlog link alter --exclude-principals'.");
        }
    }

    private LeftBehind askStandbys(List<Permission> changes) {
        Map<String, Link> byPeer = new HashMap<>();
        written().forEach(link -> byPeer.putIfAbsent(link.spec().peerClusterId(), link));
        return new LeftBehind(byPeer.values().stream()
                .flatMap(link -> ask(link, changes).stream())
                .toList());
    }

    private List<AccessEntry> ask(Link link, List<Permission> changes) {
        List<Permission> behind = permissions.peer(link.spec().peerClusterId()).stayingBehind(changes);
        return behind.isEmpty()
                ? List.of()
                : broker.network()
                        .await(Address.peer(link.spec()), new FindOutdated(broker.clusterId(), behind), PATIENCE)
                        .entries();
    }
}
