package io.twinlog.agent.migration;

import io.twinlog.client.KafkaConnection;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.migration.Migration;
import io.twinlog.core.readiness.SettingRule;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeAclsRequest;
import org.apache.kafka.common.requests.DescribeAclsResponse;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;

/** Finds out whether the source lets everyone use a name that has no ACL. Kafka does not show that setting's value. */
record UnguardedNames(SourceCluster source) {

    /** Empty if the login cannot tell, as a super user's cannot. */
    Optional<Boolean> areOpen(Migration migration, SourceAcls acls) {
        List<AclBinding> trials = FenceAcls.trials(migration);
        boolean refused = source.onAny(broker -> trials.stream()
                .map(AclBinding::pattern)
                .filter(trial -> !acls.guards(trial.resourceType()).test(bare(trial)))
                .anyMatch(trial -> !mayDescribe(broker, trial.resourceType(), bare(trial))));
        if (refused) {
            return Optional.of(false);
        }
        try {
            return firstAclShutsOut(migration) ? Optional.of(true) : shownSetting();
        } catch (Refusal notAllowed) {
            return Optional.empty();
        }
    }

    /** Adds a denial for nobody to made-up names, and removes it. The login's own wildcard may hide the effect on one type. */
    boolean firstAclShutsOut(Migration migration) {
        List<AclBinding> trials = FenceAcls.trials(migration);
        SourceFence fence = new SourceFence(source);
        fence.create(trials);
        boolean shutsOut = Attempts.briefly(() -> source.onAny(broker -> Optional.of(trials)
                        .filter(all -> all.stream().allMatch(trial -> has(broker, trial)))
                        .map(all -> all.stream()
                                .map(AclBinding::pattern)
                                .anyMatch(trial -> !mayDescribe(broker, trial.resourceType(), trial.name())
                                        && mayDescribe(broker, trial.resourceType(), bare(trial)))))
                .orElseThrow(() -> new NoAnswer("the source's brokers have yet to learn of a new ACL")));
        fence.delete(trials);
        return shutsOut;
    }

    private static String bare(ResourcePattern trial) {
        return trial.name() + "-bare";
    }

    private static boolean has(KafkaConnection broker, AclBinding acl) {
        DescribeAclsResponse known =
                broker.call(new DescribeAclsRequest.Builder(acl.toFilter()), SourceCluster.TIMEOUT);
        return !known.acls().isEmpty();
    }

    private boolean mayDescribe(KafkaConnection broker, ResourceType type, String name) {
        return type == ResourceType.TOPIC
                ? source.layout(broker, List.of(name)).errors().get(name) != Errors.TOPIC_AUTHORIZATION_FAILED
                : SourceGroups.fetch(broker, List.of(name), false).get(0).errorCode()
                        != Errors.GROUP_AUTHORIZATION_FAILED.code();
    }

    /** A broker lists the setting only if it was given, and mostly withholds its value. */
    private Optional<Boolean> shownSetting() {
        var broker = source.layout(List.of()).brokers().entrySet().iterator().next();
        var request = SourceSettings.request(
                ConfigResource.Type.BROKER, List.of(broker.getKey().toString()), List.of(SettingRule.EVERYONE_ALLOWED));
        DescribeConfigsResponse answer =
                source.on(broker.getValue(), connection -> connection.call(request, SourceCluster.TIMEOUT));
        var result = answer.data().results().get(0);
        SourceCluster.check("describe its settings", result.errorCode());
        return result.configs().isEmpty()
                ? Optional.of(false)
                : Optional.ofNullable(result.configs().get(0).value()).map(value -> Boolean.valueOf(value.trim()));
    }
}
