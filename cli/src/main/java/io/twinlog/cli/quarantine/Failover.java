package io.twinlog.cli.quarantine;

import io.twinlog.cli.Remote;
import io.twinlog.cli.Text;
import io.twinlog.cli.quarantine.Fates.Held;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.Quarantined;
import io.twinlog.core.call.Quarantined.Saved;
import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.FlipReport.Kind;
import io.twinlog.core.report.Suffix;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the two clusters hold of one failover.
 *
 * @param event the failover itself; null if its cluster does not answer
 * @param writer where to look for records that were written again
 * @param suffixes what the old writer saved at its rejoin
 * @param cutOff what the new writer had copied but could not keep
 * @param reads what groups had dealt with on the old writer; null if it has not noted that
 * @param unknown why there may be more
 * @param lossless whether it took back nothing that was acknowledged
 */
record Failover(
        String link,
        int generation,
        @Nullable Event event,
        Remote writer,
        List<Holdings> holders,
        List<Held> suffixes,
        List<Held> cutOff,
        @Nullable List<Quarantined.Reads> reads,
        List<String> unknown,
        boolean lossless) {

    Failover {
        // The verdict is the proof, whatever has become of the old writer.
        unknown = lossless ? List.of() : unknown;
    }

    /** Null if both clusters say that there was none. */
    static @Nullable Failover find(Link link, Remote cluster, Remote peer, @Nullable Integer wanted) {
        Map<Holdings, Link> sides = new LinkedHashMap<>();
        sides.put(new Holdings(cluster, link.name()), link);
        List<String> unknown = new ArrayList<>();
        try {
            sides.put(new Holdings(peer, link.name()), peerSide(link, peer));
        } catch (NoAnswer e) {
            unknown.add("the other cluster does not answer at " + peer.address()
                    + "; start it, or give --peer-bootstrap-server");
        }
        sides.forEach((holder, side) -> {
            if (wanted == null || wanted >= side.generation()) {
                holder.unsaved(side).ifPresent(unknown::add);
            }
        });
        int generation = wanted != null ? wanted : last(link, sides);
        Holdings successor = with(sides.keySet(), link, Kind.FAILOVER, generation);
        Holdings deposed = isSwitchover(sides.keySet(), link, generation)
                ? null
                : with(sides.keySet(), link, Kind.REJOIN, generation);
        if (successor == null && deposed == null) {
            if (!unknown.isEmpty()) {
                throw new Refusal("What was lost is not known yet: " + String.join("; and ", unknown) + ".");
            } else if (wanted != null) {
                throw new Refusal("No failover began generation " + wanted + "; 'twinlog history' lists the flips.");
            }
            return null;
        }
        if (unknown.isEmpty() && (deposed == null || successor == null)) {
            unknown.add(
                    deposed == null
                            ? "the old writer has no report of a rejoin; run 'twinlog rejoin' against it"
                            : "the new writer's history has no report of the failover");
        }
        Event event = successor == null
                ? null
                : successor.flip(link.name(), Kind.FAILOVER, generation).orElseThrow();
        List<String> pending = event == null
                ? List.of()
                : Objects.requireNonNull(event.report()).pending();
        if (!pending.isEmpty() && deposed == null) {
            unknown.add("the new writer has yet to open " + Text.some(pending, 5) + "; see 'twinlog check' there");
        }
        Remote writer = sides.entrySet().stream()
                .filter(side -> side.getValue().state().inOffice())
                .max(Comparator.comparingInt(side -> side.getValue().generation()))
                .map(side -> side.getKey().cluster)
                .orElse(cluster);
        return new Failover(
                link.name(),
                generation,
                event,
                writer,
                List.copyOf(sides.keySet()),
                deposed == null ? List.of() : suffixes(deposed, link, generation, unknown),
                successor == null ? List.of() : cutOff(successor, generation, Objects.requireNonNull(event), unknown),
                deposed == null ? null : reads(deposed, link, generation),
                unknown,
                isLossless(
                        event,
                        deposed == null
                                ? null
                                : deposed.flip(link.name(), Kind.REJOIN, generation)
                                        .orElseThrow()));
    }

    /** Either cluster may know better than the verdict. A partition that has yet to be cut may still turn out short. */
    private static boolean isLossless(@Nullable Event failover, @Nullable Event rejoin) {
        return Stream.concat(Stream.ofNullable(failover), Stream.ofNullable(rejoin))
                .map(event -> Objects.requireNonNull(event.report()))
                .allMatch(report ->
                        report.lossless() && (rejoin != null || report.pending().isEmpty()));
    }

    private static Link peerSide(Link link, Remote peer) {
        Link theirs = peer.ask(new Operator.DescribeLink(link.name())).link();
        if (!theirs.spec().id().equals(link.spec().id())
                || theirs.spec().peerClusterId().equals(link.spec().peerClusterId())) {
            throw new Refusal(peer.address() + " is not the other cluster of link '" + link.name()
                    + "'; give that as --peer-bootstrap-server.");
        }
        return theirs;
    }

    /** A failover whose report is still on its way to the history shows as a deposed writer. */
    private static int last(Link asked, Map<Holdings, Link> sides) {
        return sides.entrySet().stream()
                .flatMap(side -> Stream.concat(
                        Stream.of(side.getValue())
                                .filter(link -> link.phase() == Phase.DEPOSED)
                                .map(link -> link.generation() + 1),
                        side.getKey().events().stream()
                                .filter(event ->
                                        event.report() != null && event.report().kind() != Kind.SWITCHOVER)
                                .map(Event::generation)))
                .filter(generation -> !isSwitchover(sides.keySet(), asked, generation))
                .max(Comparator.naturalOrder())
                .orElse(-1);
    }

    /** A backup of an earlier writer rejoins too, whatever began the generation. */
    private static boolean isSwitchover(Set<Holdings> holders, Link link, int generation) {
        return with(holders, link, Kind.SWITCHOVER, generation) != null
                && with(holders, link, Kind.FAILOVER, generation) == null;
    }

    private static @Nullable Holdings with(Set<Holdings> holders, Link link, Kind kind, int generation) {
        return holders.stream()
                .filter(holder -> holder.flip(link.name(), kind, generation).isPresent())
                .findFirst()
                .orElse(null);
    }

    private static List<Held> suffixes(Holdings deposed, Link link, int generation, List<String> unknown) {
        Set<Suffix> reported = Set.copyOf(
                deposed.flip(link.name(), Kind.REJOIN, generation).orElseThrow().ranges());
        List<Held> held = held(
                deposed,
                saved -> saved.generation() == generation
                        && (saved.transactions() != null || reported.contains(saved.range())));
        if (held.stream().anyMatch(range -> range.saved().transactions() == null)) {
            unknown.add("release 0.2 saved these records, without what their transactions wrote before the cut");
        }
        unknown.addAll(deposed.oldLogs(link.name(), generation).beyondQuarantine());
        // No report lists a range that holds only what transactions wrote before the cut.
        Set<Suffix> all = new HashSet<>(reported);
        deposed.events().stream()
                .filter(event -> event.kind().equals("purge") && event.generation() == generation)
                .flatMap(event -> event.ranges().stream())
                .filter(range -> range.suffixStart() == range.suffixEnd())
                .forEach(all::add);
        deposed.events().stream()
                .filter(event -> event.kind().equals("tail") && event.generation() == generation)
                .forEach(event -> all.addAll(event.ranges()));
        all.removeIf(range -> Internal.isTwinlogs(range.topic()));
        checkKept(all, held, unknown);
        return held;
    }

    /** A partition that was closed at the failover is cut in the next generation. */
    private static List<Held> cutOff(Holdings successor, int generation, Event failover, List<String> unknown) {
        Set<Suffix> reported = new HashSet<>(failover.ranges());
        successor.events().stream()
                .filter(event -> event.kind().equals("cut") && event.generation() == generation)
                .forEach(event -> reported.addAll(event.ranges()));
        List<Held> held =
                held(successor, saved -> saved.generation() == generation && reported.contains(saved.range()));
        checkKept(reported, held, unknown);
        return held;
    }

    private static List<Held> held(Holdings holder, Predicate<Saved> wanted) {
        return holder.ranges().stream()
                .filter(wanted)
                .map(saved -> new Held(holder, saved))
                .toList();
    }

    private static void checkKept(Set<Suffix> reported, List<Held> held, List<String> unknown) {
        Set<Suffix> purged = new HashSet<>(reported);
        held.forEach(range -> purged.remove(range.saved().range()));
        if (!purged.isEmpty()) {
            unknown.add(
                    "it leaves out " + Text.count(purged.size(), "purged range") + ", which 'twinlog history' lists");
        }
    }

    private static @Nullable List<Quarantined.Reads> reads(Holdings deposed, Link link, int generation) {
        List<Quarantined.Reads> noted = deposed.notes().reads().stream()
                .filter(reads -> reads.link().equals(link.name()) && reads.generation() == generation)
                .toList();
        return noted.isEmpty() ? null : noted;
    }
}
