package io.twinlog.agent.mirror.copy;

import io.twinlog.client.Endpoint;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.mirror.Throttle;
import io.twinlog.core.mirror.Width;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Chooses the {@link Feed} that serves each copy. Copies that keep up share as few as carry their rate, since requests
 * cost more than bytes. Those with a backlog have others, so that their large answers hold up nobody.
 */
public final class Feeds {
    private static final int BACKLOG_LANES = 8;

    /** Every recovery point and group offset waits for the shadows, so on a busy line they queue behind no records. */
    private static final int SHADOW_LANE = -1;

    private static final long BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long SMALL_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long UNUSED_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Each lane overdraws a throttle by its answers in flight, so a low one gets no lanes for its backlog. */
    private static final long THROTTLED_LANE_BYTES_A_SECOND = 32 << 20;

    /** The most that all feeds together ask for at a time, apart from one oversized batch each. */
    private static final int MEMORY_BYTES = 128 << 20;

    private static final int BACKLOG_ANSWER_BYTES = 8 << 20;
    private static final int LEVEL_ANSWER_BYTES = 2 << 20;

    /** Leaves room for the partitions that keep up, whatever the throttle. */
    private static final int MIN_ANSWER_BYTES = 1 << 20;

    private final LinkMirror owner;
    private final Throttle throttle;
    private final Map<Lane, Feed> feeds = new ConcurrentHashMap<>();
    private final Map<Lane, Long> usedNanos = new HashMap<>();
    private final Map<Integer, Width> widths = new HashMap<>();
    private final Map<Endpoint, Spare> spares = new HashMap<>();
    private boolean stopped;

    /** @param source the writer's broker */
    record Lane(int source, boolean forBacklog, int number) {}

    Feeds(LinkMirror owner, Throttle throttle) {
        this.owner = owner;
        this.throttle = throttle;
    }

    /** Where a copy starts. */
    synchronized Feed first(Sources.Route route) {
        Lane lane = new Lane(route.leader(), false, 0);
        Feed known = feeds.get(lane);
        if (stopped) {
            throw new NoAnswer("mirroring has stopped");
        }
        if (known != null && !known.endpoint().equals(route.endpoint())) {
            feeds.values().removeIf(feed -> feed.lane().source() == route.leader() && retire(feed));
        }
        return feed(lane, route, System.nanoTime());
    }

    /** Where a copy starts whose first burst would hold up the others on their connection. */
    synchronized Feed apart(Copy copy, Sources.Route route) {
        Feed shared = first(route);
        if (lanesUnderThrottle() == 0) {
            return shared;
        }
        copy.detour.begin(System.nanoTime());
        int lanes = (int) Math.min(BACKLOG_LANES, lanesUnderThrottle());
        return feed(new Lane(route.leader(), true, Math.floorMod(copy.serial, lanes)), route, System.nanoTime());
    }

    /** Connects the feed on which a copy will start. */
    synchronized void prepare(Sources.Route route, long nowNanos) {
        if (!stopped) {
            first(route).prepare(nowNanos);
        }
    }

    /**
     * Moves taps to the feeds that should serve them, each once its new feed can take it without a pause. Returns
     * whether nothing is about to move.
     */
    synchronized boolean steer(List<Tap> taps, long nowNanos) {
        Map<Integer, List<Tap>> bySource =
                taps.stream().collect(Collectors.groupingBy(tap -> tap.route().leader()));
        boolean settled = true;
        for (List<Tap> ofSource : stopped ? List.<List<Tap>>of() : bySource.values()) {
            // A source gets its share of the lanes, so that their number does not grow with the sources.
            settled &= steer(ofSource, (double) ofSource.size() / taps.size(), nowNanos);
        }
        feeds.values()
                .removeIf(feed ->
                        nowNanos - usedNanos.getOrDefault(feed.lane(), nowNanos) > UNUSED_NANOS && retire(feed));
        closeSpares(endpoints());
        return settled;
    }

    private boolean steer(List<Tap> taps, double share, long nowNanos) {
        int source = taps.get(0).route().leader();
        int width = width(source, nowNanos).lanes(nowNanos);
        int level = Math.min(width, (int) Math.ceil(share * Width.MOST));
        int backlog = (int) Math.min(Math.max(level, Math.ceil(share * BACKLOG_LANES)), lanesUnderThrottle());
        Set<Copy> away = taps.stream()
                .filter(tap -> isAway(tap, nowNanos))
                .map(Tap::copy)
                .collect(Collectors.toSet());
        // A shadow's own lag would not do: on a slow lane it hears of none.
        boolean busy = width > 1
                || !away.isEmpty()
                || taps.stream().anyMatch(tap -> tap.feed().isCongested());
        boolean settled = true;
        for (Tap tap : taps) {
            Copy copy = tap.copy();
            Feed from = tap.feed();
            Lane lane;
            if (copy.shadow != null && busy) {
                lane = new Lane(source, false, SHADOW_LANE);
            } else if (away.contains(copy) && backlog > 0) {
                lane = new Lane(source, true, Math.floorMod(copy.serial, backlog));
            } else {
                lane = new Lane(source, false, Math.floorMod(copy.serial, level));
            }
            usedNanos.put(from.lane(), nowNanos);
            boolean moves = !lane.equals(from.lane()) && !from.isStopped();
            if (moves) {
                Feed to = feed(lane, tap.route(), nowNanos);
                if (to.prepare(nowNanos)) {
                    copy.move(tap, to);
                }
            }
            settled &= !moves && !from.hasBacklog();
        }
        return settled;
    }

    /** After a pause every copy is a little behind, and one connection then catches up sooner than many. */
    private static boolean isAway(Tap tap, long nowNanos) {
        Copy copy = tap.copy();
        if (tap.feed().lane().forBacklog()) {
            copy.detour.answered(tap.feed().delayNanos(), nowNanos);
        }
        boolean suspect = tap.feed().lane().forBacklog() || tap.feed().hasBacklog();
        boolean lags = suspect
                && copy.lagNanos(nowNanos)
                        > (copy.backlogBytes() > LEVEL_ANSWER_BYTES
                                        || tap.feed().lane().forBacklog()
                                ? BACKLOG_NANOS
                                : SMALL_BACKLOG_NANOS);
        return copy.detour.isAway(lags || copy.isOversized(), nowNanos);
    }

    private Feed feed(Lane lane, Sources.Route route, long nowNanos) {
        usedNanos.put(lane, nowNanos);
        return feeds.computeIfAbsent(lane, absent -> {
            Spare spare = spares.computeIfAbsent(
                    route.endpoint(),
                    to -> new Spare(to, owner::dialer, task -> owner.workers().execute(task)));
            Feed feed = new Feed(owner, lane, route.endpoint(), width(lane.source(), nowNanos), spare);
            feed.start();
            return feed;
        });
    }

    private Width width(int source, long nowNanos) {
        return widths.computeIfAbsent(source, absent -> new Width(nowNanos));
    }

    private static boolean retire(Feed feed) {
        feed.stop();
        return true;
    }

    synchronized void stop() {
        stopped = true;
        feeds.values().forEach(Feed::stop);
        closeSpares(Set.of());
    }

    private void closeSpares(Set<Endpoint> kept) {
        spares.forEach((to, spare) -> {
            if (!kept.contains(to)) {
                spare.close();
            }
        });
        spares.keySet().retainAll(kept);
    }

    /** For how long no feed from a broker has got a byte; empty if none has a copy to serve. */
    OptionalLong silentNanos(Endpoint source) {
        return feeds.values().stream()
                .filter(feed -> feed.endpoint().equals(source))
                .flatMapToLong(feed -> feed.silentNanos().stream())
                .min();
    }

    /** The ID of the writer's broker at an address, if it is fetched from. */
    Optional<Integer> source(Endpoint address) {
        return feeds.values().stream()
                .filter(feed -> feed.endpoint().equals(address))
                .map(feed -> feed.lane().source())
                .findAny();
    }

    /** The brokers that are fetched from, were a moment ago, or will be. */
    Set<Endpoint> endpoints() {
        return feeds.values().stream().map(Feed::endpoint).collect(Collectors.toSet());
    }

    public int parked() {
        return feeds.values().stream().mapToInt(Feed::parked).sum();
    }

    public int count() {
        return feeds.size();
    }

    /** The largest batch that a lane should carry. A larger one has a lane for backlogs to go to. */
    OptionalLong largestBatchBytes(Lane lane) {
        boolean shared = !lane.forBacklog() && lane.number() != SHADOW_LANE;
        return shared && lanesUnderThrottle() > 0 ? OptionalLong.of(BACKLOG_ANSWER_BYTES) : OptionalLong.empty();
    }

    private long lanesUnderThrottle() {
        long limit = throttle.limit();
        return limit > 0 ? limit / THROTTLED_LANE_BYTES_A_SECOND : Width.MOST;
    }

    /** The socket buffers that the busiest connection of partitions that keep up needs, if it lacks them. */
    public OptionalLong lackedBufferBytes() {
        return feeds.values().stream()
                .filter(feed -> !feed.lane().forBacklog())
                .mapToLong(Feed::lackedBufferBytes)
                .filter(bytes -> bytes > 0)
                .max();
    }

    /** Smaller under a throttle, which is overdrawn by the answers in flight. */
    int maxAnswerBytes(Lane lane) {
        long limit = throttle.limit();
        long all = limit > 0 ? Math.min(limit / 8, MEMORY_BYTES) : MEMORY_BYTES;
        int most = lane.forBacklog() ? BACKLOG_ANSWER_BYTES : LEVEL_ANSWER_BYTES;
        return (int) Math.max(MIN_ANSWER_BYTES, Math.min(most, all / Math.max(1, feeds.size())));
    }
}
