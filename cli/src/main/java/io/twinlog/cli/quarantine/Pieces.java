package io.twinlog.cli.quarantine;

import io.twinlog.cli.Remote;
import io.twinlog.client.Endpoint;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Quarantined;
import io.twinlog.core.call.Quarantined.ReadQuarantine;
import io.twinlog.core.call.Quarantined.Saved;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Fetches a quarantine's pieces from the brokers that hold them. Any other broker would serve them too, but second-hand. */
final class Pieces {
    /** A broker allows one reader 32 calls. */
    private static final int CALLS_A_BROKER = 24;

    private final Remote cluster;
    private final Map<Integer, String> leaders = new ConcurrentHashMap<>();
    private final Map<String, Semaphore> calls = new ConcurrentHashMap<>();

    Pieces(Remote cluster) {
        this.cluster = cluster;
        leaders.putAll(cluster.ask(new Quarantined.LocatePieces()).leaders());
    }

    byte[] fetch(Saved saved, long offset) {
        Quarantined.Piece piece = fetch(new ReadQuarantine(saved.storePartition(), offset));
        if (!piece.savedId().equals(saved.id())) {
            throw new Refusal("A power failure has destroyed the records of " + saved.id()
                    + "; remove it with 'twinlog quarantine purge --id'.");
        }
        return piece.batches();
    }

    private Quarantined.Piece fetch(ReadQuarantine read) {
        String leader = leaders.get(read.storePartition());
        if (leader != null) {
            try {
                return inTurn(leader, () -> cluster.askBroker(Endpoint.parse(leader), read));
            } catch (NoAnswer e) {
                leaders.values().removeIf(leader::equals);
            }
        }
        return inTurn("", () -> cluster.ask(read));
    }

    private Quarantined.Piece inTurn(String broker, Supplier<Quarantined.Piece> call) {
        Semaphore turns = calls.computeIfAbsent(broker, first -> new Semaphore(CALLS_A_BROKER, true));
        turns.acquireUninterruptibly();
        try {
            return call.get();
        } finally {
            turns.release();
        }
    }
}
