package io.twinlog.agent.mirror;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.log.DeletedTransactions;
import io.twinlog.agent.log.DroppedMarkers;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.log.OffsetBacklogs;
import io.twinlog.agent.log.ProducerSnapshots;
import io.twinlog.agent.log.StalledTails;
import io.twinlog.agent.log.Watermarks;
import io.twinlog.agent.mirror.align.AddedTopics;
import io.twinlog.agent.mirror.copy.Homecoming;
import io.twinlog.agent.mirror.copy.Stalls;
import io.twinlog.agent.mirror.copy.Tap;
import io.twinlog.agent.mirror.cut.UnappliedStarts;
import io.twinlog.agent.mirror.replicas.Assurances;
import io.twinlog.agent.mirror.replicas.Cleaning;
import io.twinlog.agent.mirror.writer.EarlierAcceptances;
import io.twinlog.agent.mirror.writer.ElectedLineages;
import io.twinlog.agent.mirror.writer.Restores;
import io.twinlog.agent.mirror.writer.Standings;
import io.twinlog.agent.mirror.writer.UncleanSettings;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.link.Link;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** What the parts of a {@link Mirror} do by the clock. */
final class MirrorChores {
    private final Mirror mirror;
    private final Broker broker;

    MirrorChores(Mirror mirror) {
        this.mirror = mirror;
        broker = mirror.broker;
    }

    void start() {
        broker.threads().repeat("epoch-files", Duration.ofSeconds(5), mirror.checkpoints::writeOld);
        broker.threads().repeat("missed-cuts", Duration.ofMillis(100), mirror.elections::finishCuts);
        broker.threads()
                .repeat(
                        "producer-snapshots",
                        ProducerSnapshots.EVERY,
                        () -> mirror.snapshots.renew(Logs.standbyReplicas(broker)));
        StalledTails tails = new StalledTails(broker);
        broker.threads().repeat("segments", StalledTails.EVERY, () -> {
            tails.roll();
            OffsetBacklogs.roll(broker);
        });
        broker.threads()
                .repeat("deleted-transactions", DeletedTransactions.EVERY, new DeletedTransactions(broker)::forget);
        broker.threads().repeat("homecoming", Homecoming.EVERY, new Homecoming(broker)::claim);
        broker.threads().repeat("resting-copies", Duration.ofSeconds(30), () -> {
            mirror.resting.tidy();
            mirror.hot.tidy();
            mirror.epochs.tidy();
        });
        broker.threads().repeat("absences", Duration.ofSeconds(5), mirror.absences::tidy);
        startThoseOfLinks();
    }

    private void startThoseOfLinks() {
        broker.threads().repeat("stamps", Restores.EVERY, () -> {
            forEachConfirmedLink(mirror.restores::advance);
            forEachLink(mirror.shortWriters::ask);
        });
        broker.threads().repeat("stalled-stamps", Restores.EVERY, () -> forEachConfirmedLink(mirror.restores::standIn));
        broker.threads().repeat("lost-marks", Duration.ofSeconds(2), () -> {
            forEachLink(link -> UnappliedStarts.tidy(broker, link, mirror.copies(link)));
            forEachLink(this::compareClosedAgain);
            forEachLink(link -> mirror.marks.tidy(link, mirror.copies(link)));
        });
        broker.threads()
                .repeat(
                        "unclean-settings",
                        UncleanSettings.EVERY,
                        () -> forEachLink(link -> UncleanSettings.note(broker, link)));
        EarlierAcceptances acceptances = new EarlierAcceptances(broker);
        broker.threads().repeat("earlier-acceptances", Duration.ofSeconds(2), () -> forEachLink(acceptances::store));
        Stalls stalls = new Stalls(broker);
        broker.threads()
                .repeat("stalls", Stalls.EVERY, () -> forEachLink(link -> stalls.inspect(link, mirror.copies(link))));
        broker.threads().repeat("dropped-suffixes", Duration.ofSeconds(10), () -> {
            forEachLink(mirror.dropped::tidy);
            forEachLink(mirror.rewinds::tidy);
            forEachLink(link -> DroppedMarkers.tidy(broker, link));
        });
        broker.threads().repeat("added-topics", AddedTopics.EVERY, () -> forEachLink(mirror.added::tend));
        broker.threads().repeat("elected-lineages", ElectedLineages.EVERY, mirror.elections.lineages::store);
        broker.threads().repeat("standings", Standings.EVERY, () -> {
            forEachLink(mirror.standings::store);
            forEachLink(mirror.intact::store);
            mirror.suspects.releaseDisks(() -> mirror.standings.isAllStored() && mirror.intact.isAllStored());
        });
        broker.threads().repeat("watermarks", Watermarks.EVERY, () -> Watermarks.raise(broker));
        broker.threads()
                .repeat(
                        "refills",
                        Duration.ofSeconds(2),
                        () -> broker.links().forEach(link -> mirror.refills.tidy(link, mirror.copies(link))));
        broker.threads()
                .repeat(
                        "assurances",
                        Assurances.EVERY,
                        () -> broker.links().forEach(link -> Assurances.send(broker, link, mirror.copies(link))));
        broker.threads()
                .repeat(
                        "cleaning",
                        Cleaning.ANNOUNCE_EVERY,
                        () -> broker.links().forEach(link -> mirror.cleaning.announce(link, mirror.copies(link))));
    }

    /** A closed topic refuses the mirror, which then compares it again. A coordinator's log serves on, so its shadow must ask. */
    private void compareClosedAgain(Link link) {
        List<Tap> shadows = mirror.copies(link).stream()
                .filter(copy -> copy.shadow != null)
                .flatMap(copy -> Stream.ofNullable(copy.tap()))
                .toList();
        if (!shadows.isEmpty()) {
            mirror.shortWriters
                    .closedCoordinators(link)
                    .thenAccept(closed -> shadows.stream()
                            .filter(tap -> closed.contains(tap.copy().sharedId()))
                            .forEach(tap -> tap.release(null)));
        }
    }

    /** A restored standby that took the writer's stamp would pass for new, with its old permissions. */
    private void forEachConfirmedLink(Consumer<Link> task) {
        forEachLink(link -> {
            if (!mirror.unconfirmed.includes(link)) {
                task.accept(link);
            }
        });
    }

    /** One link's silent peer must not keep the others from their turn. */
    private void forEachLink(Consumer<Link> task) {
        for (Link link : broker.links()) {
            try {
                task.accept(link);
            } catch (NoAnswer | Refusal e) {
                LoggerFactory.getLogger(Mirror.class).debug("Link {} will try again: {}", link.name(), e.getMessage());
            }
        }
    }
}
