package io.twinlog.agent.log;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.point.Bases;
import io.twinlog.core.report.AbortedTransaction;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** What a cut by {@link Bases} makes of the transactions that were open in a copy when its standby's order ended. */
public final class OwedParts {
    private OwedParts() {}

    /** Those whose commit was decided, and which a log that is cut at this offset would leave open. */
    public static Set<AbortedTransaction> toCommit(LinkView view, Link link, UnifiedLog log, long cut) {
        return view.basesInForce(link).filter(bases -> !bases.decided().isEmpty()).stream()
                .flatMap(bases -> UndoneCommits.openAt(log, cut).stream()
                        .filter(open -> bases.commit(LinkView.id(log), open, firstEpoch(log, open))))
                .collect(Collectors.toSet());
    }

    /** The partitions in which the last cut may have committed. */
    public static Stream<PartitionId> partitions(LinkView view, Link link) {
        return view.basesInForce(link).stream()
                .flatMap(bases -> bases.decided().stream())
                .flatMap(commit -> commit.partitions().entrySet().stream())
                .flatMap(named -> Stream.ofNullable(view.image().topics().getTopic(named.getKey()))
                        .flatMap(topic -> named.getValue().stream()
                                .map(index -> new PartitionId(LinkView.id(topic.id()), index))));
    }

    /** Why some decision may be unknown. Completes "since ...". */
    public static Optional<String> doubtOfDecisions(LinkView view, Link link) {
        String shadow = Shadow.TRANSACTIONS.topic(link.spec());
        return view.basesInForce(link)
                .flatMap(bases -> !bases.judged()
                        ? Optional.of("a partition of " + shadow + ", or its coordinator, has yet to be read")
                        : view.partitions(shadow).keySet().stream()
                                .filter(index -> view.mayLackOrdered(link, shadow, index))
                                .findFirst()
                                .map(index -> shadow + "-" + index + " may have lost records"));
    }

    /** Why a cut at this offset might abort a part of a commit. */
    public static Optional<String> doubt(LinkView view, Link link, UnifiedLog log, long cut) {
        return doubtOfDecisions(view, link)
                .filter(why -> {
                    Bases bases = view.basesInForce(link).orElseThrow();
                    PartitionId id = LinkView.id(log);
                    List<AbortedTransaction> open = UndoneCommits.openAt(log, cut);
                    return open.stream()
                            .anyMatch(part -> bases.mark(id).covers(part.firstOffset(), firstEpoch(log, part))
                                    && !bases.commit(id, part, firstEpoch(log, part)));
                })
                .map(why -> "it has an open transaction whose commit may have been decided, and " + why);
    }

    private static int firstEpoch(UnifiedLog log, AbortedTransaction open) {
        return log.leaderEpochCache().epochForOffset(open.firstOffset()).orElse(-1);
    }
}
