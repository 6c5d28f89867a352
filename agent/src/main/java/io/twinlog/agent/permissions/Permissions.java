package io.twinlog.agent.permissions;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.Health;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.PermissionMerges;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.controller.ControllerCalls;
import io.twinlog.agent.controller.OwnTopicsDenial;
import io.twinlog.agent.controller.PermissionNotes;
import io.twinlog.core.Call;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.link.Link;
import io.twinlog.core.permissions.MergePlan;
import io.twinlog.core.permissions.Ownership;
import io.twinlog.core.permissions.Permission;
import io.twinlog.core.permissions.ReachPermissions;
import io.twinlog.core.report.Problem;
import io.twinlog.core.sync.AccessScope;
import io.twinlog.core.sync.Names;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the ACLs, quotas, credentials and group settings of linked clusters alike. Each cluster's driver merges the
 * other's into its own, whatever their roles, so a revocation crosses from wherever it was made.
 */
public final class Permissions implements Component {
    private static final Logger LOG = LoggerFactory.getLogger(Permissions.class);
    private static final Duration POLL_PAUSE = Duration.ofMillis(250);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(15);
    private static final int FORGOTTEN_PER_CALL = 5_000;

    private final Broker broker;
    private final Inventory inventory;
    private final Offers offers = new Offers();
    private final Map<String, PeerPermissions> peers = new ConcurrentHashMap<>();
    private long appliedOffset = -1;
    private @Nullable UUID forgottenAt;
    private long guardedOffset = -1;

    public Permissions(Broker broker) {
        this.broker = broker;
        inventory = new Inventory(broker);
        broker.calls()
                .serveOnDriver(
                        Offers.ReadPermissions.class, Access.NODE, (call, caller) -> offer(call, caller.principal()));
        broker.calls().serveOnDriver(Ownership.ListPermissions.class, Access.READ, (call, caller) -> list(call));
        broker.health().register(this::report);
        broker.provide(PermissionMerges.class, this::awaitMergeBy);
        new NewPasswords(broker, this).register();
        new StandbyFirst(broker, this).register();
        UsedIds.serve(broker);
    }

    @Override
    public void start() {
        broker.threads().repeat("permissions", POLL_PAUSE, this::poll);
    }

    @Override
    public synchronized void afterMetadata(LinkView previous, LinkView view, MetadataDelta delta) {
        appliedOffset = view.image().offset();
        notifyAll();
    }

    /** Names this cluster's permissions as they are; null while one of its nodes keeps no stamps. */
    public UUID revision() {
        return inventory.current().revision();
    }

    /** Blocks until that revision of the other cluster's permissions, or a later one, is in force here. */
    public void reach(String clusterId, UUID revision) {
        peer(clusterId).reach(revision);
    }

    private void awaitMergeBy(Link link) {
        broker.network().await(Address.peer(link.spec()), ReachPermissions.present(broker.clusterId()), CALL_TIMEOUT);
    }

    /** After {@link #reach}: what this cluster lacks all the same, since Kafka refused it or a denial before it. */
    public Optional<String> unapplied(Link link) {
        return Optional.of(peer(link.spec().peerClusterId()).unapplied(link))
                .filter(left -> !left.isEmpty())
                .map(left -> "the standby cannot apply " + Names.some(left));
    }

    /** Blocks until this broker has all that its controller had committed. */
    UUID committedRevision() {
        change(new ControllerCalls.MergePermissions(List.of(), List.of(), null));
        return inventory.current().revision();
    }

    private Ownership.Owned list(Ownership.ListPermissions call) {
        Inventory.Snapshot local = inventory.current();
        List<Link> links = local.view().links();
        List<Permission> narrowed = call.link() == null ? narrowed(local.view()) : List.of();
        List<Link> wanted = call.link() == null ? links : List.of(local.view().chosen(call.link()));
        MergePlan scope = new MergePlan(links, local.staying(), Set.of(), Set.of());
        List<Ownership> listed = new ArrayList<>();
        for (Permission permission : local.permissions().values()) {
            List<Link> covering = scope.covering(permission.entry());
            if ((permission.exists() || permission.stamp().pending()) && !Collections.disjoint(covering, wanted)) {
                listed.add(Ownership.of(permission, covering, broker.clusterId()));
            }
        }
        narrowed.stream()
                .filter(acl ->
                        acl.stamp().lifted() || scope.covering(acl.entry()).isEmpty())
                .forEach(acl -> listed.add(Ownership.ofRemainder(acl, broker.clusterId())));
        listed.sort(Comparator.comparing((Ownership one) -> !one.pending())
                .thenComparing(Ownership::kind)
                .thenComparing(one -> one.key().toString()));
        return new Ownership.Owned(broker.clusterId(), listed);
    }

    static List<Link> linksWith(LinkView view, String clusterId) {
        return view.links().stream()
                .filter(link -> link.spec().peerClusterId().equals(clusterId))
                .toList();
    }

    private Offers.Offer offer(Offers.ReadPermissions call, String caller) {
        if (call.committed()) {
            committedRevision();
        }
        return offers.answer(call, caller, inventory.current());
    }

    private void poll() {
        LinkView view = broker.view();
        Set<String> others = view.links().stream()
                .filter(link -> broker.isDriver())
                .map(link -> link.spec().peerClusterId())
                .collect(Collectors.toSet());
        peers.keySet().retainAll(others);
        for (String other : others) {
            peer(other).tellController();
            broker.threads().workers().execute(peer(other)::poll);
        }
        if (broker.isDriver()
                && view.links().isEmpty()
                && !PermissionNotes.stored(view.image()).isEmpty()) {
            forget(inventory.current());
        }
        if (broker.isDriver() && view.image().offset() != guardedOffset) {
            guardOwnTopics(view);
            guardedOffset = view.image().offset();
        }
    }

    private void guardOwnTopics(LinkView view) {
        MetadataImage image = view.image();
        LocalAccess access = new LocalAccess(broker);
        boolean closed = access.enforced() && !access.allowsEveryone();
        OwnTopicsDenial.change(
                        !view.links().isEmpty(),
                        closed,
                        image.topics().topicsByName().keySet(),
                        image.acls().acls())
                .ifPresent(due -> change(new OwnTopicsDenial.GuardOwnTopics(closed)));
    }

    /** Again after each change, since the notes of narrowed ACLs last as long as those do. */
    private void forget(Inventory.Snapshot local) {
        if (local.revision().equals(forgottenAt)) {
            return;
        }
        List<String> notes =
                List.copyOf(PermissionNotes.stored(local.view().image()).keySet());
        for (int from = 0; from < notes.size(); from += FORGOTTEN_PER_CALL) {
            change(new ControllerCalls.ForgetPermissions(
                    notes.subList(from, Math.min(notes.size(), from + FORGOTTEN_PER_CALL))));
        }
        forgottenAt = local.revision();
        List<String> widening = narrowed(local.view()).stream()
                .filter(ImportedAcls.reach(local.view().image())::wouldWiden)
                .map(Permission::toString)
                .toList();
        if (!widening.isEmpty()) {
            LOG.warn(
                    "No node can join without the agent while it keeps {} to the names that were linked; delete each, or add it again to grant it in full",
                    Names.some(widening));
        }
    }

    private static List<Permission> narrowed(LinkView view) {
        return PermissionNotes.narrowed(
                PermissionNotes.stored(view.image()), view.image().acls().acls().values());
    }

    PeerPermissions peer(String clusterId) {
        return peers.computeIfAbsent(clusterId, id -> new PeerPermissions(broker, id, inventory, offers, this::change));
    }

    /** Blocks until the controller has made a change and this broker has applied it. */
    private ControllerCalls.Applied change(Call<ControllerCalls.Applied> call) {
        ControllerCalls.Applied applied = broker.network().await(Address.CONTROLLER, call, CALL_TIMEOUT);
        awaitOffset(applied.offset());
        return applied;
    }

    private synchronized void awaitOffset(long offset) {
        long deadline = System.nanoTime() + CALL_TIMEOUT.toNanos();
        try {
            while (appliedOffset < offset && deadline - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        if (appliedOffset < offset) {
            throw new NoAnswer("broker " + broker.brokerId() + " did not apply its metadata in time");
        }
    }

    private void report(Link link, Health.Report report) {
        if (!broker.isDriver()) {
            return;
        }
        PeerPermissions peer = peer(link.spec().peerClusterId());
        report.problems().addAll(peer.problems());
        Inventory.Snapshot local = inventory.current();
        AccessScope scope = new AccessScope(link.spec(), local.view().links(), offers.untouchable(local));
        List<String> pending = local.permissions().values().stream()
                .filter(permission -> permission.stamp().pending() && scope.covers(permission.entry()))
                .map(Permission::toString)
                .toList();
        if (!pending.isEmpty()) {
            report.problems()
                    .add(
                            new Problem(
                                    "revocation-pending",
                                    false,
                                    "These revocations are in force on cluster " + broker.clusterId()
                                            + " and have yet to reach the other: " + Names.some(pending) + ".",
                                    "They cross once the clusters reach each other. If that is too late, make them there too."));
        }
    }
}
