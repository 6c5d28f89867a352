package io.twinlog.core.sync;

import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.report.Problem;
import java.util.Collection;
import java.util.Locale;
import java.util.Optional;

/**
 * A promotion stores a link's cuts in one batch of the metadata log, after the seal. So a link is kept to a size at which
 * they always fit, and no flip is refused for it.
 *
 * @param limit of the partitions, plus two for each topic
 */
public record LinkSize(int topics, long partitions, int limit) {
    public static final int LIMIT = 140_000;

    /** While a node of either cluster runs release 0.5.1, which deflates nothing. Tests lower it. */
    public static final int PLAIN_LIMIT = Integer.getInteger("twinlog.plain.link.partitions", 90_000);

    /** The attachment by which a controller knows that none does. A link gets it on its way to that limit. */
    public static final String DEFLATES = "deflates";

    public LinkSize(int topics, long partitions) {
        this(topics, partitions, LIMIT);
    }

    public static LinkSize of(Collection<LocalCluster.Topic> topics) {
        return new LinkSize(
                topics.size(),
                topics.stream().mapToLong(LocalCluster.Topic::partitions).sum());
    }

    public LinkSize plain() {
        return new LinkSize(topics, partitions, PLAIN_LIMIT);
    }

    public boolean fits() {
        return weight() <= limit;
    }

    public boolean maySoonNeedDeflating() {
        return weight() > PLAIN_LIMIT / 2;
    }

    private long weight() {
        return partitions + 2L * topics;
    }

    public String refusal(String link) {
        return "Link " + link + " would have " + this + "; put some topics in another link"
                + (limit < LIMIT && weight() <= LIMIT ? ", or upgrade both clusters and the witness." : ".");
    }

    /** An earlier release let a link grow beyond the limit. */
    public Optional<Problem> problem() {
        return weight() < limit / 5 * 4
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
                limit);
    }
}
