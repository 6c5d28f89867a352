package io.twinlog.cli.console;

import io.twinlog.cli.EventLines;
import io.twinlog.cli.Remote;
import io.twinlog.cli.console.Picture.Entry;
import io.twinlog.cli.console.Picture.Region;
import io.twinlog.cli.console.Picture.Sample;
import io.twinlog.core.Futures;
import io.twinlog.core.call.Operator.ReadHistory;
import io.twinlog.core.call.Operator.Status;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.LinkStatus;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Polls both clusters, each on its own thread so that a dead one hides nothing. Page views cost them nothing. */
public final class Watch implements AutoCloseable {
    private static final long INTERVAL_MS = 1_000;
    private static final long STALE_MS = 5_000;
    private static final long HISTORY_INTERVAL_MS = 10_000;
    private static final long BUSY_MS = 30_000;
    private static final long QUIET_HISTORY_INTERVAL_MS = 300_000;
    private static final int MOST_SAMPLES = 900;
    private static final int MOST_EVENTS = 50;

    private final LinkSpec link;
    private final List<String> links;
    private final Remote peer;
    private final List<Poller> pollers;
    private final Deque<Sample> samples = new ArrayDeque<>();
    private final ScheduledExecutorService threads = Executors.newScheduledThreadPool(5);

    /** It closes the peer. */
    public Watch(LinkSpec link, List<String> links, Remote local, Remote peer) {
        this.link = link;
        this.links = links;
        this.peer = peer;
        String peerName = local.nameOf(link.peerClusterId());
        this.pollers = List.of(
                new Poller(local, local.name()),
                new Poller(peer, peerName.equals(link.peerClusterId()) ? peer.address() : peerName));
        for (Poller poller : pollers) {
            threads.scheduleWithFixedDelay(poller::readStatus, 0, INTERVAL_MS, TimeUnit.MILLISECONDS);
            threads.scheduleWithFixedDelay(poller::readHistory, 0, HISTORY_INTERVAL_MS, TimeUnit.MILLISECONDS);
        }
        threads.scheduleWithFixedDelay(this::sample, INTERVAL_MS, INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    public synchronized Picture picture() {
        List<Entry> events = pollers.stream()
                .flatMap(poller -> poller.events.stream())
                .sorted(Comparator.comparingLong(Entry::timeMs).reversed())
                .limit(MOST_EVENTS)
                .toList();
        return new Picture(
                link.name(),
                links,
                link.witness(),
                System.currentTimeMillis(),
                regions(),
                List.copyOf(samples),
                events);
    }

    @Override
    public void close() {
        threads.shutdownNow();
        peer.close();
    }

    private List<Region> regions() {
        return pollers.stream().map(Poller::region).toList();
    }

    /** The standby knows its lag best. */
    private synchronized void sample() {
        Optional<LinkStatus> view = regions().stream()
                .flatMap(region -> Stream.ofNullable(region.status()))
                .min(Comparator.comparing(status -> status.phase().writerSide()));
        samples.add(new Sample(
                System.currentTimeMillis(),
                view.map(LinkStatus::lagRecords).orElse(null),
                view.map(status -> status.figures().get("recovery_point_age_ms"))
                        .orElse(null),
                view.map(status -> status.zeroLoss() ? Long.valueOf(0) : status.lossMs())
                        .orElse(null)));
        if (samples.size() > MOST_SAMPLES) {
            samples.remove();
        }
    }

    private final class Poller {
        private final Remote cluster;
        private final String name;
        private volatile Region latest;
        private volatile List<Entry> events = List.of();
        private volatile long changedMs;
        private long historyReadMs;

        Poller(Remote cluster, String name) {
            this.name = name;
            this.cluster = cluster;
            this.latest = new Region(name, null, "It has not answered yet.", null);
        }

        /** A silent cluster takes long to time out, and its last answer must not pass for the present. */
        Region region() {
            Region now = latest;
            Long answeredMs = now.answeredMs();
            boolean stale =
                    now.status() != null && answeredMs != null && System.currentTimeMillis() - answeredMs > STALE_MS;
            return stale ? new Region(name, null, "It has stopped answering.", answeredMs) : now;
        }

        void readStatus() {
            try {
                LinkStatus before = latest.status();
                LinkStatus now = cluster.ask(new Status(link.name()));
                if (before == null || before.phase() != now.phase() || before.generation() != now.generation()) {
                    changedMs = System.currentTimeMillis();
                }
                latest = new Region(name, now, null, System.currentTimeMillis());
            } catch (RuntimeException e) {
                latest = new Region(name, null, Futures.message(e), latest.answeredMs());
            }
        }

        /** A broker reads every report to answer, which is half a megabyte for each flip of 12,000 partitions. */
        void readHistory() {
            long nowMs = System.currentTimeMillis();
            if (nowMs - changedMs > BUSY_MS && nowMs - historyReadMs < QUIET_HISTORY_INTERVAL_MS) {
                return;
            }
            try {
                events = EventLines.of(cluster.ask(new ReadHistory(link.name())).events()).stream()
                        .map(event -> Entry.of(name, event))
                        .toList();
                historyReadMs = nowMs;
            } catch (RuntimeException e) {
                // The past stays true, and the region's card already shows that it is unreachable.
            }
        }
    }
}
