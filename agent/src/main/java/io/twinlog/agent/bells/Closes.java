package io.twinlog.agent.bells;

import io.twinlog.agent.bells.ReportPulses.Pulse;
import io.twinlog.core.call.Loop;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Gathers the closes that clients announce. Any client can announce thousands a second, and each would cross the line alone. */
final class Closes {
    static final Duration PAUSE = Duration.ofMillis(100);
    /** A client whose word is dropped is left to its keeper's timer. */
    static final int MOST = 1_000;

    private final Loop loop;
    private final Consumer<List<Pulse>> sender;
    private final Set<Pulse> waiting = new HashSet<>();
    private boolean scheduled;

    Closes(Loop loop, Consumer<List<Pulse>> sender) {
        this.loop = loop;
        this.sender = sender;
    }

    synchronized void add(Pulse close) {
        if (waiting.size() < MOST) {
            waiting.add(close);
        }
        if (!scheduled) {
            scheduled = true;
            loop.execute(this::send);
        }
    }

    private void send() {
        List<Pulse> taken = take();
        if (!taken.isEmpty()) {
            loop.schedule(PAUSE, this::send);
            sender.accept(taken);
        }
    }

    private synchronized List<Pulse> take() {
        List<Pulse> taken = List.copyOf(waiting);
        waiting.clear();
        scheduled = !taken.isEmpty();
        return taken;
    }
}
