package io.twinlog.transactions;

import static org.apache.kafka.common.IsolationLevel.READ_COMMITTED;
import static org.apache.kafka.common.IsolationLevel.READ_UNCOMMITTED;

import io.twinlog.lab.sandbox.Await;
import io.twinlog.lab.sandbox.Sandbox;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;

/**
 * The writer dies in mid-transaction while one of the standby's brokers is far behind the others.
 *
 * @param settled transfers that the standby's readers had whole before that broker fell behind
 * @param late transfers that were acknowledged only after it had
 */
record Crash(Set<String> settled, Set<String> late, Set<String> aborted) {
    static final int PARTITIONS = 12;

    static void createTopic(Sandbox sandbox, String cluster, NewTopic topic) throws Exception {
        try (Admin admin =
                Admin.create(sandbox.clientSettings(sandbox.cluster(cluster).direct()))) {
            admin.createTopics(List.of(topic)).all().get();
        }
    }

    /** The topic has one replica, so that the partitions of the other brokers go on being read. */
    static Crash of(Sandbox sandbox, String writer, String topic) throws Exception {
        String standby = Sandbox.other(writer);
        String laggard = sandbox.cluster(standby).brokers().get(2).name();
        createTopic(sandbox, writer, new NewTopic(topic, PARTITIONS, (short) 1));
        try (Transfers transfers = new Transfers(sandbox, writer, topic, PARTITIONS, 12);
                Reader reader = new Reader(sandbox, standby, topic, READ_COMMITTED)) {
            transfers.awaitMore(100);
            Set<String> settled = transfers.acknowledged();
            reader.await(settled);
            sandbox.pause(laggard);
            // Each producer may have one commit that had reached the laggard before it was acknowledged.
            transfers.awaitMore(50);
            Set<String> early = transfers.acknowledged();
            transfers.awaitMore(200);
            sandbox.kill(writer);
            sandbox.resume(laggard);
            Set<String> late = new HashSet<>(transfers.acknowledged());
            late.removeAll(early);
            return new Crash(settled, late, transfers.aborted());
        }
    }

    /** Waits until no transaction is open in the topic, and reads it. */
    static Reader readSettled(Sandbox sandbox, String cluster, String topic) {
        Reader committed = new Reader(sandbox, cluster, topic, READ_COMMITTED);
        try (Reader all = new Reader(sandbox, cluster, topic, READ_UNCOMMITTED)) {
            Await.until(
                    Duration.ofSeconds(30),
                    () -> committed.endOffsets().equals(all.endOffsets()),
                    () -> "A transaction hangs in " + topic + ".");
        }
        return committed.toEnd();
    }
}
