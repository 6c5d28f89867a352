package io.twinlog.mirror;

import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.server.policy.AlterConfigPolicy;
import org.apache.kafka.server.policy.CreateTopicPolicy;

/** An operator's policy that allows no topic but Kafka's own. */
public final class RefusingPolicy implements CreateTopicPolicy, AlterConfigPolicy {
    static final String REASON = "ask the platform team";

    @Override
    public void validate(CreateTopicPolicy.RequestMetadata request) {
        check(request.topic());
    }

    private static void check(String topic) {
        if (!topic.matches("__(consumer_offsets|transaction_state)")) {
            throw new PolicyViolationException(REASON);
        }
    }

    @Override
    public void validate(AlterConfigPolicy.RequestMetadata request) {
        // That one setting opens a partition that a failover has left closed.
        if (!request.configs().keySet().equals(Set.of("unclean.leader.election.enable"))) {
            check(request.resource().name());
        }
    }

    @Override
    public void configure(Map<String, ?> settings) {}

    @Override
    public void close() {}
}
