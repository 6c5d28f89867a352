package io.twinlog.cli.quarantine;

import io.twinlog.cli.Output;
import io.twinlog.core.Refusal;
import io.twinlog.core.Spelling;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.Quarantined.Saved;
import io.twinlog.core.link.Link;
import io.twinlog.core.report.FlipReport;
import io.twinlog.core.sync.Names;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that choose saved ranges. */
final class Selection {
    @Option(names = "--id", split = ",", paramLabel = "ID", description = "Only these ranges, as 'list' names them.")
    Set<String> ids = new HashSet<>();

    @Option(names = "--topic", split = ",", paramLabel = "NAME", description = "Only these topics.")
    Set<String> topics = new HashSet<>();

    @Option(names = "--partition", paramLabel = "N", description = "Only this partition.")
    @Nullable
    Integer partition;

    @Option(
            names = "--generation",
            paramLabel = "N",
            description = "Only what was dropped in this generation, or by the failover that began it.")
    @Nullable
    Integer generation;

    /** Refuses where an empty or short answer would pass for "nothing was lost". */
    List<Saved> of(Holdings holdings, Output output) {
        List<Link> links = holdings.links();
        List<Saved> chosen = holdings.ranges().stream()
                .filter(saved -> ids.isEmpty() || ids.contains(saved.id()))
                .filter(saved ->
                        topics.isEmpty() || topics.contains(saved.range().topic()))
                .filter(saved -> partition == null || partition == saved.range().partition())
                .filter(saved -> generation == null || generation == saved.generation())
                .toList();
        for (Link link : links) {
            if (ids.isEmpty() && (generation == null || generation >= link.generation())) {
                checkKnown(holdings, link, chosen.isEmpty(), output);
            }
        }
        checkNames(holdings, links);
        for (Link link : links) {
            int lost = generation == null ? link.generation() : generation;
            holdings.flip(link.name(), FlipReport.Kind.REJOIN, lost).stream()
                    .flatMap(rejoin -> holdings.oldLogs(link.name(), lost).beyondQuarantine().stream())
                    .forEach(reason -> output.progress("This is not all that was lost: " + reason + "."));
        }
        if (chosen.isEmpty()) {
            output.progress("No such range is in this cluster's quarantine"
                    + (holdings.events().stream().anyMatch(event -> event.kind().equals("purge"))
                            ? "; 'twinlog history' shows what was purged."
                            : "; 'twinlog lost' looks at both clusters."));
        }
        return chosen;
    }

    private static void checkKnown(Holdings holdings, Link link, boolean empty, Output output) {
        Optional<String> unsaved = holdings.unsaved(link);
        if (unsaved.isEmpty() && holdings.awaitsOldWriter(link)) {
            unsaved = Optional.of("what never crossed is on the old writer of link '%s', which has not rejoined%s"
                    .formatted(link.name(), link.state().disarmed() ? ", or is disarmed" : ""));
        } else if (unsaved.isEmpty() && empty && holdings.mayBeDeposed(link)) {
            unsaved = Optional.of(
                    "this writer of link '%s' has no lease, and may have been replaced; see 'twinlog status'"
                            .formatted(link.name()));
        }
        unsaved.ifPresent(reason -> {
            if (empty) {
                throw new Refusal("What was lost is not known yet: " + reason + ".");
            }
            output.progress("This is not all that was lost: " + reason + ".");
        });
    }

    private void checkNames(Holdings holdings, List<Link> links) {
        Set<String> unknownIds = new TreeSet<>(ids);
        Set<String> known = new TreeSet<>();
        for (Saved saved : holdings.ranges()) {
            unknownIds.remove(saved.id());
            known.add(saved.range().topic());
        }
        if (!unknownIds.isEmpty()) {
            throw new Refusal("This cluster's quarantine has no range "
                    + unknownIds.iterator().next() + "; see 'quarantine list'.");
        }
        if (known.containsAll(topics)) {
            return;
        }
        holdings.events().forEach(event -> event.ranges().forEach(range -> known.add(range.topic())));
        links.forEach(link -> holdings.cluster
                .ask(new Operator.DescribeLink(link.name()))
                .topics()
                .forEach(topic -> known.add(topic.name())));
        for (String topic : topics) {
            if (!known.contains(topic)) {
                throw new Refusal("No linked or quarantined topic is called '" + topic
                        + (known.isEmpty() ? "'." : "'; did you mean '" + Spelling.nearest(topic, known) + "'?"));
            }
        }
    }

    /** Each link counts its own generations, so equal numbers may be unrelated failovers. */
    void requireOneLoss(List<Saved> chosen) {
        List<String> links =
                chosen.stream().map(Saved::link).distinct().sorted().toList();
        if (generation != null && ids.isEmpty() && topics.isEmpty() && links.size() > 1) {
            throw new Refusal("Links " + Names.some(links) + " each have a generation " + generation
                    + "; choose one with --link.");
        }
    }

    /** Keeps a command that changes something from acting on everything by accident. */
    void requireChoice(boolean all) {
        if (!all && ids.isEmpty() && topics.isEmpty() && generation == null) {
            throw new Refusal("No range is chosen; add --id, --topic or --generation, or --all.");
        }
    }
}
