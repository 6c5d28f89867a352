package io.twinlog.lab.drill.check;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.plan.Moment;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Timeline.Fault;
import io.twinlog.lab.drill.record.Timeline.Flip;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** What a broker's death costs clients, and how soon the standby is whole again after it, a switchover or an unclean election. */
final class RecoveryFigures implements Check {
    private static final Pattern OPENED = Pattern.compile(Moment.OPENED.logLine());
    private static final Pattern FOLLOWING = Pattern.compile("Link changed: .* phase=FOLLOWING ");
    private static final Pattern LEVEL = Pattern.compile("Link changed: .* protection=LEVEL\\b");
    private static final Pattern TRUNCATED = Pattern.compile("Aligned \\S+ with the writer");
    private static final Pattern KILLED_BROKER = Pattern.compile("kill \\w+/\\d+ for \\d+ ms");

    private final Evidence evidence;
    private final List<Path> nodeLogs;
    private final List<Fault> deaths;
    private final Map<String, Long> worstUs = new ConcurrentSkipListMap<>();

    RecoveryFigures(Evidence evidence, List<Path> nodeLogs) {
        this.evidence = evidence;
        this.nodeLogs = nodeLogs;
        this.deaths = evidence.timeline().faults().stream()
                .filter(fault -> KILLED_BROKER.matcher(fault.what()).matches())
                .toList();
    }

    @Override
    public void examine(PartitionHistory partition) {
        partition.sent.values().stream()
                .filter(sent -> sent.acknowledged() && Client.ownerOf(sent.id()).role() == Role.PRODUCER)
                .forEach(sent -> noteWait(sent.sentUs(), sent.doneUs()));
    }

    @Override
    public void conclude() {
        evidence.general(Ended.class).forEach(end -> noteWait(end.endingUs(), end.doneUs()));
    }

    private void noteWait(long fromUs, long untilUs) {
        for (Fault death : deaths) {
            if (fromUs < death.endUs() && untilUs > death.startUs()) {
                note(onWriter(death) ? "writer_broker_stall_s" : "standby_broker_stall_s", untilUs - fromUs);
            }
        }
    }

    void addTo(Map<String, Number> figures) {
        evidence.timeline().flips().stream()
                .filter(flip -> !flip.failover())
                .forEach(flip -> logged(
                                OPENED, flip.startUs(), evidence.excuses().nextFlipUs(flip))
                        .min()
                        .ifPresent(openedUs -> logged(FOLLOWING, openedUs, Long.MAX_VALUE)
                                .min()
                                .ifPresent(us -> note("promotable_again_s", us - openedUs))));
        for (Fault fault : evidence.timeline().faults()) {
            if (fault.unclean()) {
                logged(TRUNCATED, fault.startUs(), nextStepUs(fault))
                        .max()
                        .ifPresent(us -> note("unclean_truncated_s", Math.max(0, us - fault.electedUs())));
            } else if (deaths.contains(fault)
                    && !onWriter(fault)
                    && evidence.layout().profile().sync()) {
                logged(LEVEL, fault.startUs(), nextStepUs(fault))
                        .max()
                        .ifPresent(us -> note("protected_again_s", us - fault.startUs()));
            }
        }
        worstUs.forEach((name, us) -> figures.put(name, Clock.seconds(us)));
    }

    private boolean onWriter(Fault death) {
        return death.what().startsWith("kill " + evidence.excuses().writerAt(death.startUs()));
    }

    private long nextStepUs(Fault fault) {
        return LongStream.concat(
                        evidence.timeline().flips().stream().mapToLong(Flip::startUs),
                        evidence.timeline().faults().stream().mapToLong(Fault::startUs))
                .filter(us -> us > fault.endUs())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private LongStream logged(Pattern line, long fromUs, long untilUs) {
        Stream<String> lines = nodeLogs.stream().flatMap(LogLines::of).filter(line.asPredicate());
        return lines.flatMap(text -> LogLines.timeUs(text).stream())
                .mapToLong(Long::longValue)
                .filter(us -> us >= fromUs && us < untilUs);
    }

    private void note(String figure, long us) {
        worstUs.merge(figure, us, Math::max);
    }
}
