package io.twinlog.agent.records;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.log.DroppedMarkers;
import io.twinlog.core.Call;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.producers.Outcomes;
import io.twinlog.core.producers.Settled;
import io.twinlog.core.report.AbortedTransaction;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.FlipReport;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Puts in an old writer's history that the failover was lossless. Its quarantine then holds only what no client was told
 * of, and a replay must know that without the other cluster. The new writer's verdict counts only if this cluster's {@link Passes} agree.
 */
final class Verdicts {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final Broker broker;
    private final Journal journal;
    private final Map<UUID, Known> known = new HashMap<>();
    private final Map<UUID, KnownCuts> knownCuts = new HashMap<>();

    /** To any broker of the new writer. */
    record AskVerdict(String link, int generation) implements Call<Verdict> {}

    /**
     * @param aborted the producer IDs whose transactions it aborted; null until every coordinator has settled
     * @param watched whether it is withdrawn if a log comes to end below its cut, as from release 0.5.1
     */
    record Verdict(boolean lossless, @Nullable Set<Long> aborted, Outcomes outcomes, boolean watched) {
        static final Verdict LOSSY = new Verdict(false, null, Outcomes.NONE, false);

        boolean finished(AbortedTransaction open) {
            return aborted != null && !outcomes.aborts(open, aborted);
        }
    }

    /** To any broker of the new writer. */
    record AskCuts(String link, int generation) implements Call<Opened> {}

    /** @param committing where the cut may have committed a transaction that had lost its marker; absent before 0.5.1 */
    record Opened(Positions cuts, Set<PartitionId> committing) {
        static final Opened NONE = new Opened(Positions.NONE, Set.of());

        Opened {
            committing = Objects.requireNonNullElse(committing, Set.of());
        }
    }

    private record KnownCuts(int generation, Opened opened) {}

    private record Known(int generation, Verdict verdict) {}

    Verdicts(Broker broker, Journal journal) {
        this.broker = broker;
        this.journal = journal;
        broker.calls().serve(AskVerdict.class, Access.NODE, (call, caller) -> answer(call));
        broker.calls().serve(AskCuts.class, Access.NODE, (call, caller) -> {
            LinkView view = broker.view();
            Link link = opened(view, call.link(), call.generation());
            return view.cuts(link)
                    .filter(cuts -> cuts.generation() == call.generation())
                    .map(cuts -> new Opened(
                            cuts.positions(), cuts.lossy() ? DroppedMarkers.partitions(broker, link) : Set.of()))
                    .orElse(Opened.NONE);
        });
    }

    private static Link opened(LinkView view, String name, int generation) {
        Link link = view.chosen(name);
        if (link.generation() < generation) {
            throw new NoAnswer("the other cluster has not opened generation " + generation);
        }
        return link;
    }

    private Verdict answer(AskVerdict call) {
        LinkView view = broker.view();
        Link link = opened(view, call.link(), call.generation());
        boolean lossless = view.attachment(call.link(), FlipReport.KEY, FlipReport.class)
                .filter(report -> report.generation() == call.generation()
                        && report.kind() == FlipReport.Kind.FAILOVER
                        && report.lossless())
                .isPresent();
        if (!lossless) {
            return Verdict.LOSSY;
        }
        // A partition that has yet to be cut may turn out short, and the asker keeps its answer.
        if (view.cuts(link).filter(cuts -> !cuts.pending().isEmpty()).isPresent()) {
            throw new NoAnswer(
                    "the new writer has closed partitions, so it is not known yet whether its failover was lossless; 'twinlog check' there says how to open them");
        }
        return new Verdict(
                true,
                aborted(view, link).orElse(null),
                Outcomes.Stored.of(broker, link).outcomes(),
                true);
    }

    private Optional<Set<Long>> aborted(LinkView view, Link link) {
        return view.cuts(link).flatMap(cuts -> Settled.aborted(broker, link, cuts));
    }

    /** Blocks. */
    void note(Link link) {
        if (of(link).lossless()) {
            record(
                    link,
                    Event.UNACKNOWLEDGED,
                    "The failover was lossless, so no client was told of what this rejoin moves to quarantine.");
        }
    }

    /**
     * Blocks. Call it before an old writer's range is saved. A backup's may lie below the cut only because the new writer has
     * deleted those records since, so that is asked whether its verdict still stands.
     */
    void noteIfBelowCut(Link link, PartitionId id, long start) {
        if (of(link).lossless()
                && isBelowCut(link, link.generation(), id, start)
                && (!of(link).watched() || !ask(link, link.generation()).lossless())) {
            noteLostCut(link);
        }
    }

    /** Blocks. */
    void noteLostCut(Link link) {
        if (of(link).lossless()) {
            record(
                    link,
                    Event.BELOW_CUT,
                    "The new writer has lost acknowledged records that the failover had kept. This rejoin moves them"
                            + " to quarantine; run 'twinlog lost'.");
        }
    }

    /** Blocks. */
    boolean isBelowCut(Link link, int generation, PartitionId id, long offset) {
        Position cut = cut(link, generation, id);
        return cut != null && offset < cut.offset();
    }

    private void record(Link link, String kind, String summary) {
        Event event = new Event(
                kind + "-" + link.spec().id() + "-" + link.generation(),
                System.currentTimeMillis(),
                link.name(),
                link.generation(),
                kind,
                summary,
                List.of(),
                null);
        journal.put(RecordKeeper.key(event), event);
    }

    /** Blocks, the first time for each rejoin. */
    Verdict of(Link link) {
        return of(link, link.generation());
    }

    /** @param generation the new writer's, which a dry run has yet to take */
    synchronized Verdict of(Link link, int generation) {
        Known last = known.get(link.spec().id());
        if (last == null || last.generation() != generation) {
            boolean passed = Passes.endedInOne(broker.view(), link, generation - 1);
            last = new Known(generation, passed ? Verdict.LOSSY : ask(link, generation));
            known.put(link.spec().id(), last);
        }
        return last.verdict();
    }

    /** As {@link #of(Link)}, but it fails while a transaction's outcome is unknown. Saved on a guess, it could be paid twice. */
    synchronized Verdict withOutcomes(Link link) {
        Verdict verdict = of(link);
        if (verdict.lossless() && verdict.aborted() == null) {
            known.remove(link.spec().id());
            throw new NoAnswer("a transaction coordinator of the new writer has yet to end its transactions;"
                    + " start the brokers that hold it");
        }
        return verdict;
    }

    /** Blocks. Where the failover cut the logs, as far as the new writer says. */
    Positions cuts(Link link, int generation) {
        return askCuts(link, generation).cuts();
    }

    private Opened askCuts(Link link, int generation) {
        return broker.network().await(Address.peer(link.spec()), new AskCuts(link.name(), generation), TIMEOUT);
    }

    /** Blocks, until it has once heard this log's cut. */
    @Nullable
    Position cut(Link link, int generation, PartitionId id) {
        return openedWith(link, generation, id).cuts().get(id);
    }

    /** Blocks, as {@link #cut} does. */
    synchronized Opened openedWith(Link link, int generation, PartitionId id) {
        KnownCuts last = knownCuts.get(link.spec().id());
        if (last == null
                || last.generation() != generation
                || last.opened().cuts().get(id) == null) {
            last = new KnownCuts(generation, askCuts(link, generation));
            knownCuts.put(link.spec().id(), last);
        }
        return last.opened();
    }

    private Verdict ask(Link link, int generation) {
        return broker.network().await(Address.peer(link.spec()), new AskVerdict(link.name(), generation), TIMEOUT);
    }
}
