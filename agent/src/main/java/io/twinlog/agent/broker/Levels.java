package io.twinlog.agent.broker;

import io.twinlog.core.call.Done;
import io.twinlog.core.link.Link;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** On the standby of a synchronous link: what ends its claim to hold all that the writer has acknowledged. */
public interface Levels {
    /**
     * Must have ended before a copy or a shadow drops a record. It has ended already on an asynchronous link, and fails
     * if it must be asked again, or the cluster is no longer a standby. The standby becomes level again by itself.
     * For a log that a lossless failover has yet to take over, it puts the doubt in that failover's report.
     *
     * @param why completes "since ...", for the history
     */
    CompletableFuture<Done> endLevel(Link link, String why);

    /**
     * On the writer that a lossless failover made: puts the doubt in that failover's report, and leaves the link's
     * protection as it is. It fails if it must be asked again, as during a flip.
     *
     * @param why completes "since ...", for the history
     */
    CompletableFuture<Done> retractVerdict(Link link, String why);

    /**
     * Adds a reason for which the copies that this broker leads may lack what they had receipted. While any broker has one,
     * the standby does not become level and no failover is lossless. It must be quick, and completes "since ...".
     */
    void doubtCopies(Function<Link, Optional<String>> doubt);

    /**
     * On the writer's driver: lets records that were acknowledged earlier enter the link while the standby is not level.
     *
     * @param enter must not block, and must take effect only while the link has the version that it is given
     */
    CompletableFuture<Done> admit(Link link, Function<Link, CompletableFuture<?>> enter);

    /** Sets how the driver learns that the writer has closed a log which lacks records that are here. It must be quick. */
    void findShortWriter(Predicate<Link> isShort);
}
