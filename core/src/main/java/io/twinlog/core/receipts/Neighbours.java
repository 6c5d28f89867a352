package io.twinlog.core.receipts;

import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Network;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A broker of a level standby watches the next two, and reports one that stops answering. Kafka's own session takes 9 s
 * to end, and no copy with a replica there gives a receipt meanwhile. Time is counted in looks, so a pause of the watcher,
 * or of the whole machine, accuses nobody. One thread uses it.
 */
public final class Neighbours {
    public static final Duration LOOK = Duration.ofMillis(100);

    /** Any shorter pause would move every leader of a broker, which itself stalls writes. */
    static final Duration SILENCE = Duration.ofSeconds(1);

    /** So many watch each broker, and all must agree, since the fault may be a watcher's own. */
    static final int WATCHERS = 2;

    /** A single failure may be that of an old connection. */
    private static final int FAILURES = 2;

    private static final Duration GIVE_UP = Duration.ofSeconds(10);

    public record AskBrokerEpoch() implements Call<BrokerEpoch> {}

    public record BrokerEpoch(int broker, long epoch) {}

    /** To the controller, which fails the call unless it takes the broker out of some ISR. */
    public record ReportSilence(int watcher, BrokerEpoch silent, long silentMs) implements Call<Done> {}

    private final int self;
    private final Network network;
    private final Executor thread;
    private final Map<Integer, Neighbour> watched = new HashMap<>();

    public Neighbours(int self, Network network, Executor thread) {
        this.self = self;
        this.network = network;
        this.thread = thread;
    }

    /**
     * Call it once in each {@link #LOOK} while it returns true.
     *
     * @param level whether the standby is, or is becoming so. A silence that began while it was is followed to its end.
     *     Otherwise it only greets each neighbour, so that it can report one that is dead when writes begin to wait
     */
    public boolean look(Set<Integer> liveBrokers, boolean level) {
        List<Integer> next = liveBrokers.stream()
                .filter(id -> id != self)
                .sorted(Comparator.comparing((Integer id) -> id < self).thenComparing(id -> id))
                .limit(liveBrokers.size() > WATCHERS ? WATCHERS : 0)
                .toList();
        watched.keySet().retainAll(next);
        next.forEach(id -> watched.computeIfAbsent(id, Neighbour::new));
        boolean busy = false;
        for (Neighbour one : watched.values()) {
            boolean urgent = level || (one.heard != null && one.isSuspect());
            if (urgent || one.heard == null) {
                one.look();
            }
            busy |= urgent;
        }
        return busy;
    }

    private final class Neighbour {
        private final int id;

        /** Null until it has answered, since a starting broker is unfenced before it listens. */
        private @Nullable BrokerEpoch heard;

        private Duration silent = Duration.ZERO;
        private int failures;
        private boolean asking;
        private boolean reporting;

        Neighbour(int id) {
            this.id = id;
        }

        boolean isSuspect() {
            return (asking || failures > 0) && silent.compareTo(GIVE_UP) < 0;
        }

        void look() {
            if (isSuspect()) {
                silent = silent.plus(LOOK);
                if (heard != null && !reporting && (failures >= FAILURES || silent.compareTo(SILENCE) >= 0)) {
                    reporting = true;
                    network.call(Address.CONTROLLER, new ReportSilence(self, heard, silent.toMillis()), SILENCE)
                            .whenCompleteAsync((fenced, failure) -> reporting = false, thread);
                }
            }
            if (!asking) {
                asking = true;
                network.call(new Address.Broker(id), new AskBrokerEpoch(), GIVE_UP)
                        .whenCompleteAsync(this::ended, thread);
            }
        }

        private void ended(@Nullable BrokerEpoch answer, @Nullable Throwable failure) {
            asking = false;
            if (failure != null && Futures.cause(failure) instanceof NoAnswer) {
                failures++;
            } else {
                heard = answer;
                failures = 0;
                silent = Duration.ZERO;
            }
        }
    }
}
