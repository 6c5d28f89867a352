package io.twinlog.agent.links;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.TransactionOwners;
import io.twinlog.agent.call.Access;
import io.twinlog.core.Call;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.link.ClosedListeners;
import io.twinlog.core.link.Followed;
import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Phase;
import io.twinlog.core.sync.LinkRules;
import io.twinlog.core.sync.Names;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;

/** The checks before a listener follows a further link, or a link gets other transactional IDs. Each cluster makes them. */
final class Sharing {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** To any broker of the other cluster. */
    record ListBrokerIds() implements Call<BrokerIds> {}

    record BrokerIds(List<Integer> ids) {}

    private final Broker broker;

    Sharing(Broker broker) {
        this.broker = broker;
        broker.calls()
                .serve(
                        ListBrokerIds.class,
                        Access.NODE,
                        (call, caller) -> new BrokerIds(List.copyOf(broker.registeredBrokers())));
    }

    boolean gains(LinkSpec spec, String listener) {
        Link now = broker.view().link(spec.name());
        return now == null || !ClosedListeners.following(now.spec()).contains(listener);
    }

    private boolean changesIds(LinkSpec spec) {
        Link now = broker.view().link(spec.name());
        return !spec.ids().equals(now == null ? NameFilter.ALL : now.spec().ids());
    }

    /** Blocks. */
    void check(LinkSpec spec) {
        boolean shares = false;
        for (String listener : ClosedListeners.following(spec)) {
            for (Link other : others(spec, listener)) {
                if (gains(spec, listener) || changesIds(spec)) {
                    LinkRules.checkSharing(spec, other.spec(), listener);
                    shares = true;
                }
            }
        }
        if (shares || changesIds(spec)) {
            checkClusters(spec, shares);
        }
    }

    private List<Link> others(LinkSpec spec, String listener) {
        return Stream.ofNullable(broker.view().followedBy(listener))
                .flatMap(followed -> followed.links().stream())
                .filter(link -> !link.name().equals(spec.name()))
                .toList();
    }

    /** An earlier release would drop the patterns, and serve only the first link. It also lacks the call. */
    private void checkClusters(LinkSpec spec, boolean shares) {
        if (broker.links().stream().anyMatch(link -> broker.protocolWith(link) < ProtocolVersion.SEVENTH)) {
            throw new Refusal(
                    "Links share a listener, or name their transactional IDs, only from release 0.6.0; upgrade every node of both clusters.");
        }
        List<String> equal = broker.network().await(Address.peer(spec), new ListBrokerIds(), TIMEOUT).ids().stream()
                .filter(broker.registeredBrokers()::contains)
                .sorted()
                .map(String::valueOf)
                .toList();
        if (shares && !equal.isEmpty()) {
            throw new Refusal(
                    "Links cannot share a listener, since both clusters have the node IDs " + Names.some(equal)
                            + ", and a client must tell them apart; give one cluster's brokers other IDs, or each link a listener of its own.");
        }
    }

    /** The IDs at this broker whose last transaction was in another link than the one that would have them. */
    List<String> strandedIds(LinkSpec spec) {
        List<String> reasons = new ArrayList<>();
        TransactionOwners owners = broker.service(TransactionOwners.class);
        Link now = broker.view().link(spec.name());
        Link next = new Link(spec, now == null ? new LinkState(0, Phase.WRITING, 0) : now.state());
        for (String listener : ClosedListeners.following(spec)) {
            List<Link> others = others(spec, listener);
            if (others.isEmpty() || !(gains(spec, listener) || changesIds(spec))) {
                continue;
            }
            Followed followed = Followed.of(Stream.concat(others.stream(), Stream.of(next))
                    .sorted(Comparator.comparing(Link::name))
                    .toList());
            for (String id : ids()) {
                String heir = followed.ofId(id).name();
                followed.links().stream()
                        .filter(link -> link.state().inOffice() && !link.name().equals(heir))
                        .filter(link -> owners.belongs(id, link).orElse(false))
                        .forEach(link -> reasons.add(
                                "transactional ID %s last wrote link %s, but --transactional-ids gives it to link %s"
                                        .formatted(id, link.name(), heir)));
            }
        }
        return reasons;
    }

    /** Throws a retriable error while a coordinator loads. */
    private List<String> ids() {
        var none = scala.collection.immutable.Set$.MODULE$;
        var listed =
                broker.requests().apis().txnCoordinator().handleListTransactions(none.empty(), none.empty(), -1, null);
        Errors.forCode(listed.errorCode()).maybeThrow();
        return listed.transactionStates().stream()
                .map(state -> state.transactionalId())
                .filter(id -> !id.equals(Internal.REPLAY_ID))
                .toList();
    }
}
