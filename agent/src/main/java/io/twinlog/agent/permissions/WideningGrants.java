package io.twinlog.agent.permissions;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.controller.AccessCodec;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.LinkChecks;
import io.twinlog.core.call.NoAnswer;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.permissions.Permission;
import io.twinlog.core.sync.AccessEntry;
import io.twinlog.core.sync.AccessScope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.resource.ResourceType;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Without its last link a cluster is plain Kafka, where {@link ImportedAcls} apply in full. Finds those that would open more. */
final class WideningGrants {
    private static final Logger LOG = LoggerFactory.getLogger(WideningGrants.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final Broker broker;
    private final Inventory inventory;

    WideningGrants(Broker broker, Inventory inventory) {
        this.broker = broker;
        this.inventory = inventory;
    }

    void register() {
        broker.calls()
                .serveOnDriver(
                        LinkChecks.FindWidenedGrants.class, Access.OPERATE, (call, caller) -> onBoth(call.link()));
        broker.calls()
                .serveOnDriver(
                        LinkChecks.FindOwnWidenedGrants.class,
                        Access.NODE,
                        (call, caller) -> new LinkChecks.Use(own(broker.view().chosen(call.link()))));
    }

    /** A cluster that does not answer cannot lose its link by this command either. */
    private LinkChecks.Use onBoth(String name) {
        Link link = broker.view().chosen(name);
        List<String> grants = new ArrayList<>(own(link));
        try {
            grants.addAll(broker.network()
                    .await(Address.peer(link.spec()), new LinkChecks.FindOwnWidenedGrants(name), TIMEOUT)
                    .reasons());
        } catch (NoAnswer | Refusal e) {
            LOG.debug("The other cluster of link {} did not list its grants: {}", name, e.getMessage());
        }
        return new LinkChecks.Use(grants);
    }

    private List<String> own(Link link) {
        return inventory.current().permissions().values().stream()
                .filter(permission -> broker.links().size() == 1
                        && permission.exists()
                        && permission.stamp().imported())
                .map(Permission::entry)
                .filter(acl -> !acl.denies() && reachesBeyond(acl, link.spec()))
                .map(acl -> acl + " on the " + link.phase().role())
                .sorted()
                .toList();
    }

    private static boolean reachesBeyond(AccessEntry acl, LinkSpec link) {
        boolean ofTopics = AccessCodec.acl(acl).resourceType() == ResourceType.TOPIC;
        return !AccessScope.includes(ofTopics ? link.topics() : link.groups(), Objects.requireNonNull(acl.prefix()));
    }
}
