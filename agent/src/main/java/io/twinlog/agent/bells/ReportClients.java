package io.twinlog.agent.bells;

import io.twinlog.core.Call;
import java.util.List;

/**
 * From a writer's broker to any broker of the other cluster, which passes it to the keeper: who has been at work since the last report.
 *
 * @param keeper the broker that holds these clients' sockets
 * @param caller the reporting broker
 * @param committers the producers that have sent it a group's offsets
 */
record ReportClients(String listener, int keeper, List<Seen> clients, int caller, List<Who> committers)
        implements Call<ReportClients.Answer> {
    enum Kind {
        /** A producer that stores a repeated batch once. */
        IDEMPOTENT,
        /** Any other producer. */
        PLAIN,
        CONSUMER,
        /** A library or release that is only counted. */
        UNTESTED
    }

    /**
     * @param name a hash of its ID and address
     * @param producerId tells idempotent producers of one name apart; -1 for the others
     */
    record Who(long name, long producerId, Kind kind) {}

    /**
     * @param correlation of its last request. Java numbers all of a client's requests in one series
     * @param coordinator the broker that coordinates its transactions; -1 if none
     */
    record Seen(Who who, int correlation, int coordinator) {}

    /**
     * A client that lacks sockets.
     *
     * @param nodes the IDs under which it should dial the keeper; none for a consumer that only has to move its pushes to its door
     * @param attempt a broker lures once for each
     * @param yours whether the caller may disturb the client's work, once for this attempt
     */
    record Wanted(Who who, List<Integer> nodes, int attempt, boolean yours) {
        /** Stands for the ID under which the keeper is listed anyway. */
        static final int DOOR = -1;
    }

    record Answer(List<Wanted> wanted) {}
}
