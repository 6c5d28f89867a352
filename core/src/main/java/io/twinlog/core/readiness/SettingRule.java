package io.twinlog.core.readiness;

import io.twinlog.core.sync.Names;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** How a standby's broker setting must relate to the writer's, for it to accept what the writer accepts. */
public enum SettingRule {
    /** Upper limits. */
    AT_LEAST(
            "transaction.max.timeout.ms",
            "transactional.id.expiration.ms",
            "producer.id.expiration.ms",
            "offsets.retention.minutes",
            "offset.metadata.max.bytes",
            "socket.request.max.bytes",
            "sasl.server.max.receive.size",
            "max.decompressed.message.bytes",
            "max.connections",
            "max.connections.per.ip",
            "max.connection.creation.rate",
            "sasl.oauthbearer.clock.skew.seconds",
            "group.max.*",
            "group.consumer.max.*",
            "group.share.max.*",
            "group.streams.max.*"),

    /** Lower limits. */
    AT_MOST("group.min.*", "group.consumer.min.*", "group.share.min.*", "group.streams.min.*"),

    /** Lists of what is allowed. */
    INCLUDES(
            "sasl.enabled.mechanisms",
            "sasl.oauthbearer.expected.audience",
            "ssl.enabled.protocols",
            "group.coordinator.rebalance.protocols",
            "group.consumer.assignors",
            "group.share.assignors",
            "group.streams.assignors",
            SettingRule.PLAIN_USERS,
            SettingRule.TRUSTED),

    /** A list of what is allowed, in which nothing means the JVM's own. */
    INCLUDES_UNLESS_DEFAULT("ssl.cipher.suites"),

    /** Switches that allow something. */
    ENABLED(
            "auto.create.topics.enable",
            "delete.topic.enable",
            "errors.deadletterqueue.auto.create.topics.enable",
            "transaction.two.phase.commit.enable",
            "unstable.api.versions.enable",
            "sasl.oauthbearer.allow.unverified.*"),

    /** Who a client is, and who decides what it may do. */
    EQUAL(
            SettingRule.PROTOCOL,
            SettingRule.EVERYONE_ALLOWED,
            "authorizer.class.name",
            "principal.builder.class",
            "create.topic.policy.class.name",
            "alter.config.policy.class.name",
            "group.consumer.migration.policy",
            "errors.deadletterqueue.topic.name.prefix",
            "ssl.client.auth",
            "ssl.principal.mapping.rules",
            "sasl.server.callback.handler.class",
            "sasl.kerberos.principal.to.local.rules",
            "sasl.kerberos.service.name",
            "sasl.oauthbearer.expected.issuer",
            "sasl.oauthbearer.jwt.validator.class",
            "sasl.oauthbearer.scope.claim.name",
            "sasl.oauthbearer.sub.claim.name");

    // Not on Kafka's list of settings, but derived from those that are, or an authorizer's own.
    public static final String PROTOCOL = "security.protocol";
    public static final String PLAIN_USERS = "PLAIN users in sasl.jaas.config";
    public static final String TRUSTED = "certificates in the trust store";
    public static final String EVERYONE_ALLOWED = "allow.everyone.if.no.acl.found";

    private final Pattern names;

    SettingRule(String... globs) {
        names = Pattern.compile(String.join("|", globs).replace(".", "\\.").replace("*", ".*"));
    }

    /** Empty for a setting in which the clusters may differ. */
    public static Optional<SettingRule> of(String setting) {
        return Arrays.stream(values())
                .filter(rule -> rule.names.matcher(setting).matches())
                .findFirst();
    }

    public boolean isMet(String writer, String standby) {
        return writer.equals(standby)
                || switch (this) {
                    case AT_LEAST -> new BigDecimal(standby).compareTo(new BigDecimal(writer)) >= 0;
                    case AT_MOST -> new BigDecimal(standby).compareTo(new BigDecimal(writer)) <= 0;
                    case INCLUDES -> items(standby).containsAll(items(writer));
                    case INCLUDES_UNLESS_DEFAULT ->
                        standby.isEmpty() || (!writer.isEmpty() && INCLUDES.isMet(writer, standby));
                    case ENABLED -> Boolean.parseBoolean(standby);
                    case EQUAL -> false;
                };
    }

    /** What the standby lacks, in words. */
    String shortfall(String writer, String standby) {
        if (this == INCLUDES) {
            List<String> missing = items(writer).stream()
                    .filter(item -> !items(standby).contains(item))
                    .toList();
            return "lacks " + Names.some(missing) + " on the standby";
        }
        return "is '" + standby + "' on the standby and '" + writer + "' on the writer";
    }

    private static Set<String> items(String list) {
        return Arrays.stream(list.split(",", -1))
                .filter(item -> !item.isEmpty())
                .collect(Collectors.toSet());
    }
}
