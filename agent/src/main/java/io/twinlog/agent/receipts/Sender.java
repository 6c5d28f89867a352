package io.twinlog.agent.receipts;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.feed.Copy;
import io.twinlog.agent.feed.Tap;
import io.twinlog.agent.point.CopyReceipts;
import io.twinlog.agent.replica.Refills;
import io.twinlog.client.Endpoint;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.link.ZeroLoss;
import io.twinlog.core.receipts.Receipt;
import io.twinlog.core.receipts.SendReceipts.Addressed;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** On the standby: sends the receipts of one generation of one link, for the copies that this broker leads. */
final class Sender {
    private final Broker broker;
    private final CopyReceipts receipts;
    private final Link first;
    private final Runnable tendSoon;
    private final Map<Copy, Watch> watches = new ConcurrentHashMap<>();
    private final Map<Endpoint, Line> lines = new HashMap<>();

    Sender(Broker broker, CopyReceipts receipts, Link link, Runnable tendSoon) {
        this.tendSoon = tendSoon;
        this.broker = broker;
        this.receipts = receipts;
        this.first = link;
    }

    static boolean isNeeded(Link link) {
        return link.phase().mirrors() && link.spec().zeroLoss().selectsAny();
    }

    boolean serves(@Nullable Link link) {
        return link != null
                && isNeeded(link)
                && link.generation() == first.generation()
                && link.spec().id().equals(first.spec().id());
    }

    /**
     * Follows the copies and their sources' leaders, and looks again at each. One thread calls it.
     *
     * @return whether some copy has yet to be aligned
     */
    boolean tend(Link link, Collection<Copy> copies) {
        Set<Copy> wanted = new HashSet<>();
        Set<Endpoint> used = new HashSet<>();
        boolean unaligned = false;
        for (Copy copy : copies) {
            if (selects(link.spec().zeroLoss(), copy)) {
                wanted.add(copy);
                Watch watch = watches.computeIfAbsent(copy, this::watch);
                Tap tap = copy.tap();
                unaligned |= tap == null;
                if (tap != null) {
                    used.add(tap.route().endpoint());
                    watch.line = lines.computeIfAbsent(tap.route().endpoint(), this::line);
                    watch.changed();
                }
            }
        }
        retain(wanted, used);
        return unaligned;
    }

    /** The recovery point or the safe offsets may have moved. */
    void stored() {
        for (Watch watch : watches.values()) {
            if (!watch.level) {
                watch.changed();
            }
        }
    }

    void stop() {
        retain(Set.of(), Set.of());
    }

    private static boolean selects(ZeroLoss zeroLoss, Copy copy) {
        return copy.shadow == null
                ? zeroLoss.selectsTopic(copy.sourceTopic())
                : copy.shadow == Shadow.TRANSACTIONS || zeroLoss.selectsGroups();
    }

    private Watch watch(Copy copy) {
        Watch watch = new Watch(copy, copy.shadow == Shadow.TRANSACTIONS ? () -> receipts.hurry(first) : () -> {});
        copy.leader.partition().maybeAddListener(watch);
        return watch;
    }

    private Line line(Endpoint to) {
        return new Line(first, to, broker.network().peerConnections().dialer(), watch -> receipt(watch, to));
    }

    private void retain(Set<Copy> wanted, Set<Endpoint> used) {
        for (Watch watch : watches.values()) {
            if (!wanted.contains(watch.copy)) {
                watches.remove(watch.copy);
                watch.copy.leader.partition().removeListener(watch);
            }
        }
        lines.entrySet().removeIf(line -> {
            boolean unused = !used.contains(line.getKey());
            if (unused) {
                line.getValue().stop();
            }
            return unused;
        });
    }

    /** Only a copy with a tap is known to be a prefix of its source, so it must have the same one before and after. */
    private @Nullable Addressed receipt(Watch watch, Endpoint to) {
        watch.level = false;
        Copy copy = watch.copy;
        Tap tap = copy.tap();
        LinkView view = broker.view();
        Link link = view.link(first.name());
        var log = copy.leader.partition().log();
        if (tap == null || !tap.route().endpoint().equals(to) || link == null || !serves(link) || log.isEmpty()) {
            tendSoon.run();
            return null;
        }
        Receipt receipt = receipts.of(link, copy.sharedId(), log.get());
        // A failover does not open part of a new copy of a compacted log.
        boolean partial = Refills.stored(view, link, copy.leader.id())
                .filter(refill -> (copy.shadow == null ? receipt.kept() : receipt.replicated()) < refill.wholeAt())
                .isPresent();
        if (partial || !tap.isLive()) {
            return null;
        }
        watch.level = !receipt.isHeldBack();
        return new Addressed(tap.route().sourceEpoch(), receipt);
    }
}
