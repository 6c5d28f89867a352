package io.twinlog.agent.mirror;

import io.twinlog.agent.broker.Health;
import io.twinlog.agent.mirror.copy.Copy;
import io.twinlog.agent.mirror.copy.LinkMirror;
import io.twinlog.agent.mirror.copy.LostMarks;
import io.twinlog.agent.mirror.replicas.Refills;
import io.twinlog.agent.mirror.writer.Restores;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.report.PartitionLag;
import io.twinlog.core.report.Problem;
import io.twinlog.core.report.SyncHealth;
import io.twinlog.core.sync.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Reports the lag and the troubles of a broker's copies. */
final class MirrorHealth {
    private MirrorHealth() {}

    static void report(Link link, LinkMirror mirror, Refills refills, LostMarks marks, Health.Report report) {
        Map<Copy.Trouble.Kind, List<String>> troubles = new TreeMap<>();
        List<String> shortened = new ArrayList<>();
        long shadowLag = 0;
        for (Copy copy : mirror.copies()) {
            PartitionLag lag = copy.lag();
            if (copy.shadow == null) {
                report.lags().add(lag);
                // Without a source, as after a restart while the writer is dead, it does not know that it is behind.
                boolean mayLack = copy.isBehind() || copy.tap() == null;
                if (copy.leader.leads()
                        && ((mayLack && !marks.isHeld(link, copy.leader)) || refills.isPartial(link, copy.leader))) {
                    shortened.add(copy.leader.name().toString());
                }
            } else {
                shadowLag += Objects.requireNonNullElse(lag.lagRecords(), 0L);
            }
            Copy.Trouble trouble = copy.trouble();
            if (copy.shadow == Shadow.OFFSETS) {
                Long ageMs = mirror.clock().health().successAgeMs();
                report.syncs()
                        .add(new SyncHealth(
                                SyncHealth.GROUP_OFFSETS, ageMs, trouble == null ? null : trouble.detail()));
            }
            if (trouble != null) {
                troubles.computeIfAbsent(trouble.kind(), kind -> new ArrayList<>())
                        .add(copy.sourceTopic() + "-" + copy.leader.id().index() + ": " + trouble.detail());
            }
        }
        report.figures().put("mirrored_bytes", mirror.fetchedBytes());
        report.figures().putAll(mirror.firstCopies().figures());
        report.figures().put("mirror_connections", (long) mirror.feeds().count());
        report.figures().put("held_backlogs", (long) mirror.feeds().parked());
        report.figures().put("shadow_lag_records", shadowLag);
        if (!mirror.copies().isEmpty()) {
            String error =
                    troubles.values().stream().map(Names::first).findFirst().orElse(null);
            report.syncs().add(new SyncHealth("mirror", mirror.clock().health().successAgeMs(), error));
        }
        if (!shortened.isEmpty()) {
            report.problems()
                    .add(new Problem(
                            "copying-again",
                            true,
                            "A failover could not open " + Names.first(shortened) + ", which is being copied again.",
                            "Wait for it to catch up, which needs the writer."));
        }
        mirror.feeds().lackedBufferBytes().ifPresent(bytes -> report.problems().add(smallBuffers(bytes)));
        List<String> held = troubles.get(Copy.Trouble.Kind.RESTORED);
        if (held != null) {
            report.problems()
                    .add(new Problem(
                            "copies-differ", true, "The standby keeps " + Names.first(held) + ".", Restores.REMEDY));
        }
        List<String> faults = troubles.get(Copy.Trouble.Kind.FAULT);
        if (faults != null) {
            report.problems()
                    .add(
                            new Problem(
                                    "mirror-stopped",
                                    true,
                                    "Mirroring has stopped at " + Names.first(faults) + ".",
                                    "Remove the cause; for a corrupt batch, elect another replica on the writer. It is retried every few seconds."));
        }
    }

    private static Problem smallBuffers(long neededBytes) {
        return new Problem(
                "small-socket-buffers",
                false,
                "A connection to the writer is near the most that its socket buffers carry, so bursts add lag.",
                "Raise the last value of net.ipv4.tcp_wmem on the writer and of net.ipv4.tcp_rmem on the standby to "
                        + 4 * Long.highestOneBit(neededBytes) + ", and leave socket.send.buffer.bytes unset.");
    }
}
