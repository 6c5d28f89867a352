package io.twinlog.agent.readiness;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.readiness.SettingRule;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.server.config.AbstractKafkaConfig;
import org.junit.jupiter.api.Test;

/** A setting that a new Kafka release adds fails here until someone has decided whether it can refuse a client. */
class SettingRuleTest {
    /** Defaults of topics, which cross over with each topic. */
    private static final String OF_TOPICS =
            "log.* message.max.bytes min.insync.replicas compression.* unclean.leader.election.*";

    /** How share groups' state is stored, and how their records are handed out. */
    private static final String OF_SHARE_GROUPS = """
            share.* group.share.*.class.name group.share.initialize.retry.interval.ms group.share.delivery.count.limit
            group.share.partition.max.record.locks group.share.record.lock.duration.ms
            """;

    /** How a cluster's own nodes store data, find each other and log in. */
    private static final String OF_NODES = """
            advertised.listeners listeners listener.security.protocol.map early.start.listeners broker.* node.id process.roles
            controller.* controlled.shutdown.enable inter.broker.listener.name security.inter.broker.protocol security.providers
            initial.broker.registration.timeout.ms server.max.startup.time.ms config.providers cordoned.log.dirs internal.* metadata.*
            remote.* follower.fetch.last.tiered.offset.enable replica.* replication.quota.* alter.log.dirs.* auto.leader.rebalance.enable
            leader.imbalance.check.interval.seconds kafka.metrics.* metric.reporters metrics.* telemetry.max.bytes request.timeout.ms
            unstable.feature.versions.enable offsets.topic.* transaction.state.log.* sasl.mechanism.* sasl.login.* sasl.client.*
            sasl.kerberos.kinit.cmd sasl.kerberos.min.time.before.relogin sasl.kerberos.ticket.* sasl.oauthbearer.assertion.*
            sasl.oauthbearer.client.* sasl.oauthbearer.jwt.retriever.class sasl.oauthbearer.scope sasl.oauthbearer.token.endpoint.url
            sasl.oauthbearer.jwks.* ssl.allow.* ssl.endpoint.identification.algorithm ssl.engine.factory.class ssl.key* ssl.protocol
            ssl.provider ssl.secure.random.implementation ssl.trustmanager.algorithm
            """;

    /** Compared by what they hold. Tokens fail the check by existing. */
    private static final String BY_CONTENT = "sasl.jaas.config ssl.truststore.* delegation.token.*";

    /** They pace or shape answers, and refuse no request. */
    private static final String OF_PACE = """
            num.* background.threads queued.* *.purgatory.purge.interval.requests add.partitions.to.txn.* quota.window.*
            client.quota.callback.class connection.failed.authentication.delay.ms connections.max.* max.connections.per.ip.overrides
            fetch.max.bytes max.incremental.fetch.session.cache.slots max.request.partition.size.limit socket.connection.*
            socket.listen.backlog.size socket.*.buffer.bytes default.replication.factor offsets.commit.timeout.ms
            offsets.load.buffer.size *.check.interval.ms *.cleanup.interval.ms transaction.partition.verification.enable
            group.coordinator.*threads group.coordinator.append.linger.ms group.coordinator.cached.buffer.max.bytes
            group.*initial.rebalance.delay.ms group.*.assignment.interval.ms group.*.assignor.offload.enable
            group.*.heartbeat.interval.ms group.*.session.timeout.ms group.consumer.regex.refresh.interval.ms
            group.streams.acceptable.recovery.lag group.streams.num.* group.streams.rack.aware.assignment.tags
            group.streams.task.offset.interval.ms group.streams.topology.description.plugin.class
            """;

    @Test
    void eachOfKafkasSettingsIsComparedOrKnownToRefuseNoClient() {
        String free = String.join(" ", OF_TOPICS, OF_SHARE_GROUPS, OF_NODES, BY_CONTENT, OF_PACE)
                .trim()
                .replaceAll("\\s+", "|")
                .replace(".", "\\.")
                .replace("*", ".*");
        assertThat(AbstractKafkaConfig.CONFIG_DEF.names())
                .hasSizeGreaterThan(300)
                .filteredOn(name -> SettingRule.of(name).isEmpty() && !name.matches(free))
                .isEmpty();
    }

    @Test
    void limitsAreNumbersWithADefaultAndNoSecretIsCompared() {
        AbstractKafkaConfig.CONFIG_DEF
                .configKeys()
                .forEach((name, key) -> SettingRule.of(name).ifPresent(rule -> {
                    assertThat(key.type).as(name).isNotEqualTo(ConfigDef.Type.PASSWORD);
                    if (List.of(SettingRule.AT_LEAST, SettingRule.AT_MOST).contains(rule)) {
                        assertThat(key.defaultValue).as(name).isInstanceOf(Number.class);
                    }
                }));
    }

    @Test
    void aStandbyMayBeMoreGenerousAndNeverLess() {
        Stream.of(
                        List.of("transaction.max.timeout.ms", "900", "1000"),
                        List.of("group.min.session.timeout.ms", "6000", "900"),
                        List.of("sasl.enabled.mechanisms", "PLAIN", "GSSAPI,PLAIN"),
                        List.of("ssl.cipher.suites", "TLS_AES_256_GCM_SHA384", ""),
                        List.of("auto.create.topics.enable", "false", "true"))
                .forEach(row -> {
                    SettingRule rule = SettingRule.of(row.get(0)).orElseThrow();
                    assertThat(rule.isMet(row.get(1), row.get(2)))
                            .as(row.get(0))
                            .isTrue();
                    assertThat(rule.isMet(row.get(2), row.get(1)))
                            .as(row.get(0))
                            .isFalse();
                });
    }
}
