package io.twinlog.agent.protocol;

import io.twinlog.agent.broker.Receipts;
import io.twinlog.core.flip.Driver;
import io.twinlog.core.link.Link;
import io.twinlog.core.receipts.Hearing;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Gathers for the driver what this broker's parts know of the logs that it leads. */
final class LedLogs implements Driver.Logs {
    private final Supplier<Receipts> receipts;
    private final Predicate<Link> restored;
    private final List<Function<Link, Optional<String>>> doubts = new CopyOnWriteArrayList<>();
    private volatile Predicate<Link> shortWriter = link -> false;

    LedLogs(Supplier<Receipts> receipts, Predicate<Link> restored) {
        this.restored = restored;
        this.receipts = receipts;
    }

    void add(Function<Link, Optional<String>> doubt) {
        doubts.add(doubt);
    }

    void findShortWriter(Predicate<Link> isShort) {
        shortWriter = isShort;
    }

    @Override
    public boolean writerIsShort(Link link) {
        return shortWriter.test(link);
    }

    @Override
    public boolean isRestored(Link link) {
        return restored.test(link);
    }

    @Override
    public boolean lagBehind(Link link) {
        return receipts.get().lagsBehind(link);
    }

    @Override
    public Hearing hearing(Link link) {
        return receipts.get().hearing(link);
    }

    @Override
    public Optional<String> mayBeShort(Link link) {
        return receipts.get().mayBeShort(link);
    }

    @Override
    public Optional<String> doubt(Link link) {
        return doubts.stream().flatMap(doubt -> doubt.apply(link).stream()).findFirst();
    }
}
