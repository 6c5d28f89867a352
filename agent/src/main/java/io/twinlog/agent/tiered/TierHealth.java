package io.twinlog.agent.tiered;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.broker.Health;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.log.RemoteTier;
import io.twinlog.agent.mirror.copy.Copy;
import io.twinlog.core.link.Link;
import io.twinlog.core.report.Problem;
import io.twinlog.core.sync.Names;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** What {@code check} says of a broker's tiered partitions. */
final class TierHealth {
    /** A healthy link allows a segment within seconds. */
    private static final long LONG_WAIT_MS = 60_000;

    private final Tiers tiers;
    private final Allowances allowances;
    private final Tiers.Copies copies;
    private final Holes holes;
    private final BiPredicate<Link, Leader> isRefilled;

    TierHealth(
            Tiers tiers,
            Allowances allowances,
            Tiers.Copies copies,
            Holes holes,
            BiPredicate<Link, Leader> isRefilled) {
        this.tiers = tiers;
        this.allowances = allowances;
        this.copies = copies;
        this.holes = holes;
        this.isRefilled = isRefilled;
    }

    void report(Link link, Health.Report report) {
        List<Leader> led = tiers.led(link);
        Set<TopicPartition> names = led.stream().map(Leader::name).collect(Collectors.toSet());
        boolean writer = link.phase().writerSide();
        add(
                report,
                tiers.store.troubles(names::contains),
                new Problem(
                        "remote-store",
                        false,
                        "The remote store is slow or failing: %s.",
                        "Mend it. Writes go on meanwhile, but disks fill, and a standby that is far behind waits."));
        add(
                report,
                each(led, leader -> waiting(link, leader)),
                new Problem(
                        "uploads-wait",
                        false,
                        "Segments wait for the " + (writer ? "standby" : "recovery point")
                                + " before their upload: %s.",
                        "Let the standby catch up. With " + tiers.uploads.reservePercent()
                                + "% of a disk left they are uploaded anyway, and a lossy failover then costs a new copy."));
        add(
                report,
                each(led, this::missing),
                new Problem(
                        "remote-missing",
                        true,
                        "Records are in neither tier: %s.",
                        writer
                                ? "Restore the remote metadata, switch over if the standby has them, or delete the records below that offset."
                                : "Let the standby reach the writer, and it copies the partition again."));
        if (link.phase().mirrors()) {
            reportCopies(link, led, report);
        }
    }

    /** On a broker without the setting. Its controller or the other cluster may have it, and have let a topic in. */
    void reportSettingOff(Link link, Health.Report report) {
        Broker broker = tiers.broker;
        add(
                report,
                broker.view().topics(link).stream()
                        .filter(topic -> topic.partitions().keySet().stream()
                                .flatMap(index ->
                                        Logs.partition(broker, new TopicPartition(topic.name(), index)).stream())
                                .anyMatch(local -> local.localLogOrException().remoteLogEnabled()))
                        .map(TopicImage::name)
                        .toList(),
                new Problem(
                        "tiering-off",
                        true,
                        "Broker " + broker.brokerId() + " cannot link tiered topics, and may lose records of %s.",
                        "Set internal.tiered.topics=true there and restart it, or exclude the topic from the link."));
    }

    private void reportCopies(Link link, List<Leader> led, Health.Report report) {
        add(
                report,
                each(led, leader -> resetting(link, leader)),
                new Problem(
                        "remote-reset",
                        true,
                        "A tiered copy is being made again: %s.",
                        "Wait for it, which needs both remote stores and the writer."));
        add(
                report,
                each(led, leader -> beyondThePoint(link, leader)),
                new Problem(
                        "uploaded-early",
                        true,
                        "A failover could not open %s.",
                        "Let the recovery point catch up, which needs the writer."));
    }

    private static List<String> each(List<Leader> led, Function<Leader, Optional<String>> finding) {
        return led.stream()
                .flatMap(leader -> finding.apply(leader).map(text -> leader.name() + text).stream())
                .toList();
    }

    /** @param form whose text has a place for the findings */
    private static void add(Health.Report report, List<String> findings, Problem form) {
        if (!findings.isEmpty()) {
            String text = form.text().replace("%s", Names.first(findings));
            report.problems().add(new Problem(form.code(), form.blocking(), text, form.remedy()));
        }
    }

    private Optional<String> waiting(Link link, Leader leader) {
        UnifiedLog log = leader.log();
        long from =
                Math.max(Uploads.segmentStart(log, tiers.uploads.allowed(link, leader)), tiers.uploads.lowestCut(log));
        long below = Uploads.segmentStart(log, Uploads.stable(log));
        List<LogSegment> held = log.logSegments().stream()
                .filter(segment -> segment.baseOffset() >= from && segment.baseOffset() < below)
                .toList();
        if (held.isEmpty()) {
            return Optional.empty();
        }
        long waitedMs = System.currentTimeMillis() - held.get(0).lastModified();
        double free = Uploads.freePercent(log);
        return waitedMs > LONG_WAIT_MS || (waitedMs > LONG_WAIT_MS / 6 && free < 2 * tiers.uploads.reservePercent())
                ? Optional.of(" has %,d bytes, on a disk with %.0f%% left"
                        .formatted(held.stream().mapToLong(LogSegment::size).sum(), free))
                : Optional.empty();
    }

    private Optional<String> missing(Leader leader) {
        return holes.end(leader).stream()
                .mapToObj(end -> " has a hole below offset " + end)
                .findAny();
    }

    private Optional<String> resetting(Link link, Leader leader) {
        RemoteTier tier = RemoteTier.of(leader.log());
        if (tiers.resets.isUnderWay(link, leader)) {
            return Optional.of(
                    " has " + (tier.isKnown() ? tier.segments().size() : "its") + " remote segments to delete");
        }
        return copies.apply(link, leader.id())
                .filter(copy -> isRefilled.test(link, leader) && copy.isBehind())
                .map(Copy::sourceEnd)
                .map(end -> " is at offset " + leader.log().logEndOffset() + " of " + end);
    }

    private Optional<String> beyondThePoint(Link link, Leader leader) {
        UnifiedLog log = leader.log();
        Coverage coverage = allowances.coverage();
        return coverage.hasJoined(link, leader.id())
                        && tiers.uploads.lowestCut(log) > tiers.uploads.allowed(link, leader)
                ? tiers.uploads.forbidCut(log, coverage.keepBelow(link, log)).map(reason -> ", since " + reason)
                : Optional.empty();
    }
}
