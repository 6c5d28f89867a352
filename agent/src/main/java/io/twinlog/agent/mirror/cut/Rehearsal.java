package io.twinlog.agent.mirror.cut;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.TakenNames;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.mirror.copy.Copy;
import io.twinlog.agent.mirror.copy.LinkMirror;
import io.twinlog.agent.mirror.copy.LostMarks;
import io.twinlog.agent.mirror.copy.Tap;
import io.twinlog.agent.mirror.replicas.Refills;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.link.Shadow;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A switchover's last look at the copies that this broker leads, beyond where they would be cut. The writer is fenced. */
public final class Rehearsal {
    private static final long WAIT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private final Broker broker;
    private final Refills refills;
    private final LostMarks marks;
    private final Function<Link, Collection<Copy>> copies;

    public Rehearsal(Broker broker, Refills refills, LostMarks marks, Function<Link, Collection<Copy>> copies) {
        this.broker = broker;
        this.refills = refills;
        this.marks = marks;
        this.copies = copies;
    }

    /** Why each of these partitions and shadows must not be handed over. Waits a little for one that is being aligned. */
    Map<String, String> unfit(Link link) {
        long deadline = System.nanoTime() + WAIT_NANOS;
        while (true) {
            Map<Leader, Copy> led = led(link);
            Map<String, String> unfit = new TreeMap<>();
            for (Leader leader : Leader.of(broker, view -> LinkMirror.topicsAndShadows(view, link))) {
                flaw(link, leader, led.get(leader))
                        .ifPresent(flaw -> unfit.put(leader.name().toString(), flaw));
            }
            if (unfit.isEmpty() || System.nanoTime() - deadline > 0) {
                return unfit;
            }
            LockSupport.parkNanos(POLL_NANOS);
        }
    }

    /** @param opens whether a partition would be cut where it ends, once the recovery point has come that far */
    Steps.Copies list(Link link, Predicate<Leader> opens) {
        Map<Leader, Copy> led = led(link);
        Map<PartitionId, Position> fit = new HashMap<>();
        boolean whole = !broker.service(TakenNames.class).any(link);
        for (Leader leader : Leader.of(broker, view -> LinkMirror.topicsAndShadows(view, link))) {
            Copy copy = led.get(leader);
            Shadow shadow = Logs.shadowNamed(link, leader.name().topic());
            // Only a copy with a tap is known to be a prefix of the writer's log.
            if (copy != null
                    && copy.tap() != null
                    && flaw(link, leader, copy).isEmpty()
                    && (shadow != null || opens.test(leader))) {
                long replicated = leader.log().highWatermark();
                fit.put(
                        shadow == null
                                ? leader.id()
                                : new PartitionId(shadow.pointId(), leader.id().index()),
                        Logs.lineage(leader.log()).position(replicated));
                whole &= copy.lag().lagRecords() != null;
            } else {
                whole = false;
            }
        }
        return new Steps.Copies(new Positions(fit), whole);
    }

    private Map<Leader, Copy> led(Link link) {
        Map<Leader, Copy> led = new HashMap<>();
        copies.apply(link).forEach(copy -> led.put(copy.leader, copy));
        return led;
    }

    private Optional<String> flaw(Link link, Leader leader, @Nullable Copy copy) {
        if (refills.isPartial(link, leader)) {
            return Optional.of("it is being copied again");
        }
        if (!marks.isHeld(link, leader)) {
            return Optional.of("it ends at " + leader.log().logEndOffset() + ", short of the recovery point");
        }
        Tap tap = copy == null ? null : copy.tap();
        if (copy == null || tap == null ? leader.highestStart() > 0 : copy.lacksHead(tap)) {
            return Optional.of(
                    "a replica starts at " + leader.highestStart() + ", and may lack the writer's first records");
        }
        if (broker.view().linkOfShadow(leader.name().topic()) == null
                && leader.partition().isUnderMinIsr()) {
            return Optional.of("it has fewer replicas in sync than min.insync.replicas, and would take no writes");
        }
        return Optional.empty();
    }
}
