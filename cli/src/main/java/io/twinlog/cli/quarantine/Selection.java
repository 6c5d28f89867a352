package io.twinlog.cli.quarantine;

import io.twinlog.cli.Remote;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Quarantined;
import io.twinlog.core.call.Quarantined.Saved;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that choose saved ranges. */
final class Selection {
    @Option(names = "--id", split = ",", paramLabel = "ID", description = "Only these ranges, as 'list' names them.")
    Set<String> ids = new HashSet<>();

    @Option(names = "--topic", paramLabel = "NAME", description = "Only this topic.")
    @Nullable
    String topic;

    @Option(names = "--partition", paramLabel = "N", description = "Only this partition.")
    @Nullable
    Integer partition;

    @Option(names = "--generation", paramLabel = "N", description = "Only what was saved in this generation.")
    @Nullable
    Integer generation;

    List<Saved> of(Remote cluster, @Nullable String link) {
        List<Saved> all = cluster.ask(new Quarantined.ListQuarantine(link)).ranges();
        Set<String> unknown = new TreeSet<>(ids);
        all.forEach(saved -> unknown.remove(saved.id()));
        if (!unknown.isEmpty()) {
            throw new Refusal("This cluster's quarantine has no range "
                    + unknown.iterator().next() + "; see 'quarantine list'.");
        }
        return all.stream()
                .filter(saved -> ids.isEmpty() || ids.contains(saved.id()))
                .filter(saved -> topic == null || topic.equals(saved.range().topic()))
                .filter(saved -> partition == null || partition == saved.range().partition())
                .filter(saved -> generation == null || generation == saved.generation())
                .sorted(Comparator.comparingInt(Saved::generation)
                        .thenComparing(saved -> saved.range().topic())
                        .thenComparingInt(saved -> saved.range().partition())
                        .thenComparingLong(saved -> saved.range().suffixStart()))
                .toList();
    }

    /** Keeps a command that changes something from acting on everything by accident. */
    void requireChoice(boolean all) {
        if (!all && ids.isEmpty() && topic == null && generation == null) {
            throw new Refusal("No range is chosen; add --id, --topic or --generation, or --all.");
        }
    }
}
