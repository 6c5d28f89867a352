package io.twinlog.core.report;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An application that a failover leaves wrong or stopped until someone acts. */
public record Attention(String name, String kind) implements Comparable<Attention> {
    public static final String STREAMS = "streams";
    public static final String CONNECT = "connect";
    public static final String ASSIGNING_CONSUMER = "assigning-consumer";
    public static final String UNCOMMITTED_GROUP = "uncommitted-group";
    public static final String FLINK_SINK = "flink-sink";
    public static final String SCHEMA_REGISTRY = "schema-registry";

    /** Those that may need a hand after a lossy failover, and leave no sign by which a report could name them. */
    public static final List<String> UNSEEN = List.of(
            "consumers without a group, and Flink jobs that commit no offsets",
            "applications that keep what they read in a store of their own",
            "applications that began after the standby last heard the writer",
            "a schema registry whose topic is not _schemas");

    private static final Comparator<Attention> ORDER =
            Comparator.comparing(Attention::kind).thenComparing(Attention::name);

    /** A sink's prefix, its subtask, and a checkpoint or a place in its pool. */
    private static final Pattern FLINK_ID = Pattern.compile("(.+)-[0-9]{1,5}-[0-9]+");

    /** For a transactional ID whose transaction the failover aborted. */
    public static Optional<Attention> ofAborted(String transactionalId) {
        Matcher id = FLINK_ID.matcher(transactionalId);
        return id.matches() ? Optional.of(new Attention(id.group(1), FLINK_SINK)) : Optional.empty();
    }

    /** For a topic of a lossy failover. */
    public static Optional<Attention> ofTopic(String topic) {
        return topic.equals("_schemas") ? Optional.of(new Attention(topic, SCHEMA_REGISTRY)) : Optional.empty();
    }

    public String action() {
        return switch (kind) {
            case STREAMS ->
                "If it has persistent stores or a global table: stop every instance, delete its state.dir, and start it.";
            case CONNECT -> "Restart every worker, and then any task that has failed.";
            case ASSIGNING_CONSUMER ->
                "Stop it, and start it from its committed offsets. Start a Flink job without its source's state.";
            case UNCOMMITTED_GROUP ->
                "Start it from its last finished record or from the report's cut, whichever is lower.";
            case FLINK_SINK ->
                "If these transactional IDs are a Flink sink's, replay what it had pre-committed after the rejoin, with 'twinlog quarantine replay --transactions committed,open'.";
            case SCHEMA_REGISTRY ->
                "Restart it. Before anyone registers a schema, put back those that were lost, or their IDs are issued again.";
            default -> "See the failover's runbook.";
        };
    }

    @Override
    public int compareTo(Attention other) {
        return ORDER.compare(this, other);
    }
}
