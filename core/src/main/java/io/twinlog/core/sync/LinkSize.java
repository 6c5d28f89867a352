package io.twinlog.core.sync;

import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.report.Problem;
import java.util.Collection;
import java.util.Locale;
import java.util.Optional;

/**
 * A promotion stores a link's cuts in one batch of the metadata log, after the seal. So a link is kept to a size at which
 * they always fit, and no flip is refused for it.
 */
public record LinkSize(int topics, long partitions) {
    /** Of the partitions, plus two for each topic. */
    public static final int LIMIT = 90_000;

    private static final int WARNING = LIMIT / 5 * 4;

    public static LinkSize of(Collection<LocalCluster.Topic> topics) {
        return new LinkSize(
                topics.size(),
                topics.stream().mapToLong(LocalCluster.Topic::partitions).sum());
    }

    public boolean fits() {
        return weight() <= LIMIT;
    }

    private long weight() {
        return partitions + 2L * topics;
    }

    public String refusal(String link) {
        return "Link " + link + " would have " + this + "; put some topics in another link.";
    }

    /** An earlier release let a link grow beyond the limit. */
    public Optional<Problem> problem() {
        return weight() < WARNING
                ? Optional.empty()
                : Optional.of(new Problem(
                        "link-size",
                        !fits(),
                        "The link has " + this + (fits() ? "." : ", so a flip may be unable to store its cuts."),
                        "Move some topics to another link; at the limit, new topics and partitions are refused."));
    }

    @Override
    public String toString() {
        return String.format(
                Locale.ROOT,
                "%,d topics with %,d partitions, which count as %,d of at most %,d",
                topics,
                partitions,
                weight(),
                LIMIT);
    }
}
