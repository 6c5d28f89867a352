package io.twinlog.lab.sandbox;

import static org.apache.kafka.common.acl.AclOperation.ALTER;
import static org.apache.kafka.common.acl.AclOperation.CLUSTER_ACTION;
import static org.apache.kafka.common.acl.AclOperation.CREATE;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE_CONFIGS;
import static org.apache.kafka.common.acl.AclOperation.READ;
import static org.apache.kafka.common.acl.AclOperation.WRITE;
import static org.apache.kafka.common.resource.Resource.CLUSTER_NAME;
import static org.apache.kafka.common.resource.ResourceType.CLUSTER;
import static org.apache.kafka.common.resource.ResourceType.GROUP;
import static org.apache.kafka.common.resource.ResourceType.TOPIC;
import static org.apache.kafka.common.resource.ResourceType.TRANSACTIONAL_ID;

import java.util.List;
import java.util.Locale;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;

/** The SCRAM users of a secured sandbox, with the least privileges that the manual lists for a link of all topics. */
public enum User {
    /** The other cluster's brokers. */
    TWINLOG,
    OPERATOR,
    MONITOR,
    /** Made on east alone, so it reaches west only by crossing over. */
    APPLICATION;

    public String login() {
        return name().toLowerCase(Locale.ROOT);
    }

    public List<AclBinding> grants() {
        return switch (this) {
            case TWINLOG -> List.of(allow(CLUSTER_ACTION, CLUSTER, CLUSTER_NAME), allow(READ, TOPIC, "*"));
            case OPERATOR ->
                List.of(
                        allow(ALTER, CLUSTER, CLUSTER_NAME),
                        allow(READ, TOPIC, "*"),
                        allow(DESCRIBE_CONFIGS, TOPIC, "*"),
                        allow(WRITE, TOPIC, "*"),
                        allow(WRITE, TRANSACTIONAL_ID, "twinlog-replay"));
            case MONITOR -> List.of(allow(DESCRIBE, CLUSTER, CLUSTER_NAME));
            case APPLICATION ->
                List.of(
                        allow(CREATE, TOPIC, "*"),
                        allow(READ, TOPIC, "*"),
                        allow(WRITE, TOPIC, "*"),
                        allow(READ, GROUP, "*"),
                        allow(WRITE, TRANSACTIONAL_ID, "*"));
        };
    }

    public AclBinding allow(AclOperation operation, ResourceType type, String name) {
        return new AclBinding(
                new ResourcePattern(type, name, PatternType.LITERAL),
                new AccessControlEntry("User:" + login(), "*", operation, AclPermissionType.ALLOW));
    }
}
