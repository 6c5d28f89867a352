package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.call.Done;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import io.twinlog.core.report.FlipReport;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The steps that one driver has finished of an old writer's rejoin. The new writer arms and degrades meanwhile. Each time the link gets
 * a new version, and so a new job, but those steps rest only on the generation and the settings.
 */
final class RejoinProgress {
    enum Step {
        OWN_GENERATION,
        TOPICS,
        PARTITIONS,
        GROUPS
    }

    final Findings found = new Findings();
    private final Link begunAt;
    private final Set<Step> finished = EnumSet.noneOf(Step.class);

    private RejoinProgress(Link begunAt) {
        this.begunAt = begunAt;
    }

    /** @param known that of the last job with the same order */
    static RejoinProgress of(Link link, @Nullable RejoinProgress known) {
        return known != null && known.holdsFor(link) ? known : new RejoinProgress(link);
    }

    private boolean holdsFor(Link link) {
        Order order = link.state().order();
        return order != null
                && order.kind() == FlipReport.Kind.REJOIN
                && link.generation() == begunAt.generation()
                && link.spec().equals(begunAt.spec())
                && link.state().agreement().equals(begunAt.state().agreement());
    }

    CompletableFuture<?> once(Step step, Supplier<CompletableFuture<?>> work) {
        return finished.contains(step) ? completedFuture(Done.DONE) : work.get().thenRun(() -> finished.add(step));
    }
}
