package io.twinlog.agent.links;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.fence.ListenerUse;
import io.twinlog.agent.groups.coordinator.LiveGroups;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.Refusal;
import io.twinlog.core.Spelling;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.LinkChecks;
import io.twinlog.core.link.ClosedListeners;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.Links;
import io.twinlog.core.sync.Names;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.BrokerRegistration;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** Answers this broker's part of the checks before a link is made or changed. */
public final class LinkGuards implements Component {
    private static final Duration RECENT = Duration.ofMinutes(10);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration LOADING_PAUSE = Duration.ofMillis(100);

    /** To each broker: which groups of that link does the other's pattern match? */
    record MatchGroups(LinkSpec owner, LinkSpec other) implements Call<Matched> {}

    record Matched(List<String> groups) {}

    private final Broker broker;
    private final Sharing sharing;

    public LinkGuards(Broker broker) {
        this.broker = broker;
        sharing = new Sharing(broker);
        broker.calls().serve(LinkChecks.FindUse.class, Access.NODE, (call, caller) -> findUse(call.now(), call.next()));
        broker.calls().serve(LinkChecks.FindLockedOut.class, Access.NODE, (call, caller) -> lockedOutHere(call.spec()));
        broker.calls().serve(MatchGroups.class, Access.NODE, (call, caller) -> match(call));
        broker.calls().serve(LinkChecks.CheckHeirs.class, Access.NODE, (call, caller) -> {
            checkHeirs(call.spec(), group -> true);
            return Done.DONE;
        });
        broker.calls().serve(LinkChecks.CheckListeners.class, Access.NODE, (call, caller) -> {
            checkListeners(
                    call.spec(),
                    caller.context() == null
                            ? ""
                            : caller.context().listenerName.value());
            return Done.DONE;
        });
    }

    /** Blocks. Has the other cluster check its listeners, since only this one can show which of them it dials. */
    public void checkListenersOfPeer(LinkSpec spec) {
        if (!spec.followingListeners().isEmpty()) {
            broker.network().await(Address.peer(spec), new LinkChecks.CheckListeners(spec), TIMEOUT);
        }
        sharing.check(spec);
    }

    /**
     * Blocks. A group that changed links would be overwritten from the new link's writer, which may be its standby.
     *
     * @param asStandby the writer has checked the links that it shares with this cluster, whose copies may be old here
     */
    public void checkTakesNoGroup(LinkSpec spec, boolean asStandby) {
        Link now = broker.view().link(spec.name());
        if (now != null && now.spec().groups().equals(spec.groups())) {
            return;
        }
        if (now != null && !asStandby) {
            checkHeirs(now.spec(), group -> !spec.coversGroup(group));
        }
        for (Link other : broker.links()) {
            if (other.name().compareTo(spec.name()) <= 0
                    || (asStandby && other.spec().peerClusterId().equals(spec.peerClusterId()))) {
                continue;
            }
            List<String> taken = matchGroups(new MatchGroups(other.spec(), spec));
            if (!taken.isEmpty()) {
                throw new Refusal("Link " + other.name() + " already has the groups " + Names.some(taken)
                        + "; exclude them from one of the two links.");
            }
        }
    }

    /** Blocks. A following listener serves only its link, so these clients of this cluster would be refused. */
    public List<String> lockedOut(LinkSpec spec) {
        if (spec.followingListeners().isEmpty()) {
            return List.of();
        }
        var call = new LinkChecks.FindLockedOut(spec);
        return Futures.await(Futures.all(broker.liveBrokers().stream()
                        .map(id -> broker.network().call(new Address.Broker(id), call, TIMEOUT))
                        .toList()))
                .stream()
                .flatMap(use -> use.reasons().stream())
                .distinct()
                .sorted()
                .toList();
    }

    private LinkChecks.Use lockedOutHere(LinkSpec spec) throws InterruptedException {
        Set<String> gained = new TreeSet<>(ClosedListeners.following(spec));
        broker.links().forEach(link -> gained.removeAll(ClosedListeners.following(link.spec())));
        return new LinkChecks.Use(Stream.concat(
                        usedOutside(spec, gained).reasons().stream(),
                        onceLoaded(() -> sharing.strandedIds(spec)).stream())
                .toList());
    }

    private LinkChecks.Use usedOutside(LinkSpec spec, Set<String> listeners) {
        String cluster = broker.service(Naming.class).ownName();
        return new LinkChecks.Use(broker.service(ListenerUse.class).recent().stream()
                .filter(use -> listeners.contains(use.listener()))
                .filter(use -> !(use.type() == ResourceType.TOPIC
                        ? spec.coversTopic(use.name())
                        : spec.coversGroup(use.name())))
                .map(use -> "%s %s was used on listener %s of cluster %s in the last %d minutes"
                        .formatted(
                                use.type().name().toLowerCase(Locale.ROOT),
                                use.name(),
                                use.listener(),
                                cluster,
                                ListenerUse.RECENT.toMinutes()))
                .toList());
    }

    private void checkHeirs(LinkSpec link, Predicate<String> released) {
        List<Link> others = broker.links().stream()
                .filter(other -> !other.spec().id().equals(link.id()))
                .toList();
        for (Link heir : Links.foreignHeirs(others, link)) {
            List<String> passed = matchGroups(new MatchGroups(link, heir.spec())).stream()
                    .filter(group -> released.test(group) && Links.hasGroup(others, heir.spec(), group))
                    .toList();
            if (!passed.isEmpty()) {
                throw new Refusal(
                        "The groups " + Names.some(passed) + " would pass to link " + heir.name()
                                + ", whose writer would overwrite their offsets; exclude them from that link, or switch it over to this cluster, first.");
            }
        }
    }

    private List<String> matchGroups(MatchGroups call) {
        List<String> groups = new ArrayList<>();
        for (int id : broker.liveBrokers()) {
            groups.addAll(broker.network()
                    .await(new Address.Broker(id), call, TIMEOUT)
                    .groups());
        }
        return groups;
    }

    private Matched match(MatchGroups call) throws InterruptedException {
        return onceLoaded(() -> new Matched(LiveGroups.names(broker, call.owner())
                .filter(call.other()::coversGroup)
                .toList()));
    }

    /** A coordinator may still be loading, as just after the first link has made its log. */
    private <T> T onceLoaded(Supplier<T> ask) throws InterruptedException {
        long deadline = System.nanoTime() + TIMEOUT.dividedBy(2).toNanos();
        while (true) {
            try {
                return ask.get();
            } catch (RetriableException loading) {
                if (deadline - System.nanoTime() <= 0) {
                    throw new Refusal("A coordinator on broker " + broker.brokerId() + " is loading; try again.");
                }
                Thread.sleep(LOADING_PAUSE.toMillis());
            }
        }
    }

    private void checkListeners(LinkSpec spec, String reachedOn) {
        for (String wanted : spec.followingListeners()) {
            String listener = ClosedListeners.normal(wanted);
            String refused = "Listener " + listener + " of cluster "
                    + broker.service(Naming.class).ownName() + " cannot follow the link, since ";
            for (BrokerRegistration node :
                    broker.view().image().cluster().brokers().values()) {
                if (!node.listeners().containsKey(listener)) {
                    throw new Refusal(refused + "broker " + node.id() + " has no such listener; did you mean "
                            + Spelling.nearest(listener, node.listeners().keySet()) + "?");
                }
            }
            if (listener.equals(
                    broker.server().config().interBrokerListenerName().value())) {
                throw new Refusal(
                        refused + "its brokers replicate over it; give applications a listener of their own.");
            }
            if (listener.equals(reachedOn)) {
                throw new Refusal(
                        refused
                                + "the other cluster reaches it there; use separate listeners for applications and for the link.");
            }
        }
    }

    /** Direct clients go on as they did before the addition. Nobody is served by a topic that a failover left closed. */
    private LinkChecks.Use harmOfWithdrawal(LinkSpec now, LinkSpec next) {
        boolean closed = broker.view()
                .cuts(broker.view().chosen(now.name()))
                .filter(cuts -> !cuts.pending().isEmpty())
                .isPresent();
        Set<String> reasons = new TreeSet<>(usedOutside(next, closed ? Set.of() : ClosedListeners.following(now))
                .reasons());
        LiveGroups.topicsByGroup(broker, now)
                .forEach((group, topics) -> topics.stream()
                        .filter(topic -> next.coversTopic(topic) && !next.coversGroup(group))
                        .forEach(topic -> reasons.add("group " + group + " was added with them and reads " + topic)));
        return new LinkChecks.Use(List.copyOf(reasons));
    }

    private LinkChecks.Use findUse(LinkSpec now, LinkSpec next) {
        if (now.isWithdrawnBy(next)) {
            return harmOfWithdrawal(now, next);
        }
        Predicate<String> dropped = topic -> now.coversTopic(topic) && !next.coversTopic(topic);
        Set<String> reasons = new TreeSet<>();
        for (TopicImage topic : broker.view().image().topics().topicsByName().values()) {
            if (dropped.test(topic.name())) {
                topic.partitions()
                        .keySet()
                        .forEach(index -> writing(new TopicPartition(topic.name(), index))
                                .ifPresent(reason -> reasons.add("topic " + topic.name() + " " + reason)));
            }
        }
        LiveGroups.topicsByGroup(broker, now).forEach((group, topics) -> {
            if (!next.coversGroup(group)) {
                reasons.add("group " + group + " has members");
            }
            topics.stream()
                    .filter(dropped)
                    .forEach(topic -> reasons.add("topic " + topic + " is read by group " + group));
        });
        return new LinkChecks.Use(List.copyOf(reasons));
    }

    /** By the files' times, since producers choose the records' timestamps. */
    private Optional<String> writing(TopicPartition name) {
        var partition = broker.server().replicaManager().onlinePartition(name);
        if (partition.isEmpty() || !partition.get().isLeader()) {
            return Optional.empty();
        }
        UnifiedLog log = partition.get().localLogOrException();
        if (log.activeProducers().stream().anyMatch(producer -> producer.currentTxnStartOffset() >= 0)) {
            return Optional.of("has an open transaction");
        }
        long since = System.currentTimeMillis() - RECENT.toMillis();
        return log.logSegments().stream().anyMatch(segment -> segment.size() > 0 && segment.lastModified() > since)
                ? Optional.of("was written in the last " + RECENT.toMinutes() + " minutes")
                : Optional.empty();
    }
}
