package io.twinlog.lab.drill.plan;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.core.Refusal;
import io.twinlog.core.store.Json;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The size, load and scenario of a drill. The manual's page on drills explains each setting.
 *
 * @param producers idempotent producers, of which {@code stockProducers} are stock clients
 * @param openTransactions further stock producers, each of which always has a transaction open
 * @param faultKinds those to draw from, or none for all that the sandbox allows
 * @param faultMoments those to draw from, or none for all
 * @param kafkaLibs a folder with the Kafka jars that the nodes run, or empty for the release's own
 * @param librdkafkaPython a Python that has confluent_kafka, or empty for no librdkafka clients
 * @param sync whether the link is synchronous
 * @param assumeLossless whether every failover is held to P7, whatever it reports
 * @param second null if the listener follows only one link
 * @param retentionS zero to keep every record, and scan both clusters at the end
 */
public record Profile(
        String prefix,
        int brokers,
        int controllers,
        String heap,
        boolean fullSpeed,
        boolean secured,
        int rttMs,
        int internalPartitions,
        int partitions,
        int topics,
        int producers,
        int stockProducers,
        int groups,
        int stockGroups,
        int openTransactions,
        int transactionMs,
        int probeMs,
        int loadProcesses,
        int rateMbS,
        int recordsPerS,
        int retentionS,
        int warmupS,
        int steadyS,
        int settleS,
        int awayS,
        List<Step> steps,
        boolean faultsInFlips,
        List<FaultKind> faultKinds,
        List<Moment> faultMoments,
        String kafkaLibs,
        String libfaketime,
        String librdkafkaPython,
        boolean latestGroups,
        boolean deletions,
        boolean replay,
        boolean compacted,
        boolean tiered,
        int tieredSegmentMs,
        boolean watchGrowth,
        boolean shortTimeouts,
        boolean sync,
        boolean assumeLossless,
        boolean neighbours,
        boolean changes,
        @Nullable SecondLink second,
        List<String> jvmOptions,
        Map<String, String> kafkaSettings,
        Map<String, String> agentSettings) {

    private static final int LIBRDKAFKA_CLIENTS = 4;

    /** In the others, Kafka itself can fail a neighbour's transaction or lose its records. */
    private static final List<Step> STEPS_BESIDE_NEIGHBOURS = List.of(
            Step.SWITCHOVER, Step.FAILOVER, Step.FAILOVER_LATE, Step.FAILOVER_ISOLATED, Step.OUTAGE, Step.REJOIN);

    /** The others need what only the first link's topics are given, or replace a region. */
    private static final List<Step> STEPS_OF_TWO_LINKS = List.of(
            Step.SWITCHOVER,
            Step.FAILOVER,
            Step.FAILOVER_LATE,
            Step.FAILOVER_SILENT,
            Step.FAILOVER_ISOLATED,
            Step.FAILOVER_LAGGING,
            Step.FAILOVER_DEGRADED,
            Step.REJOIN,
            Step.ELECTIONS,
            Step.FAULT);

    public Profile {
        require(brokers >= 3, "brokers must be at least 3, for three replicas");
        require(topics >= Layout.FEWEST_TOPICS, "topics must be at least " + Layout.FEWEST_TOPICS);
        require(partitions >= topics && partitions % topics == 0, "partitions must be a multiple of topics");
        require(
                stockProducers <= producers && stockGroups <= groups,
                "stock_producers and stock_groups cannot exceed producers and groups");
        require(
                producers > 0 && loadProcesses > 0 && recordsPerS > 0 && steadyS > 0 && probeMs > 0,
                "producers, load_processes, records_per_s, probe_ms and steady_s must be above 0");
        long meanBytes = rateMbS * 1_000_000L / recordsPerS;
        require(
                meanBytes >= 200 && meanBytes <= 40_000,
                "rate_mb_s and records_per_s must give records of 200 to 40,000 bytes");
        require(prefix.matches("[a-z0-9][a-z0-9-]*"), "prefix may hold only letters, digits and hyphens");
        require(
                !compacted || (retentionS == 0 && topics > Layout.FEWEST_TOPICS),
                "compacted needs retention_s = 0 and a seventh topic");
        require(
                controllers >= 3 || !faultKinds.contains(FaultKind.WIPE_CONTROLLER),
                "wipe-controller needs three controllers");
        require(!libfaketime.isEmpty() || !faultKinds.contains(FaultKind.JUMP_CLOCK), "jump-clock needs libfaketime");
        require(!secured || librdkafkaPython.isEmpty(), "librdkafka_python needs secured = false");
        require(!secured || !(neighbours || changes), "neighbours and changes need secured = false");
        require(
                !neighbours || (!faultsInFlips && STEPS_BESIDE_NEIGHBOURS.containsAll(steps)),
                "neighbours needs faults_in_flips = false, and only the steps " + STEPS_BESIDE_NEIGHBOURS);
        require(
                second == null || (!neighbours && STEPS_OF_TWO_LINKS.containsAll(steps)),
                "second_link needs neighbours = false, and only the steps " + STEPS_OF_TWO_LINKS);
        boolean away = false;
        for (Step step : steps) {
            require(
                    step == Step.FAULT || away == (step == Step.REJOIN),
                    "in steps, each failover needs a rejoin after it before anything else, and each rejoin a failover");
            away = step == Step.FAULT ? away : step.losesRegion();
        }
    }

    /** The same drill as the second link's clients see it. */
    public Optional<Profile> ofSecondLink() {
        return Optional.ofNullable(second)
                .map(link -> Json.TEXT.convertValue(
                        Json.TEXT
                                .<ObjectNode>valueToTree(this)
                                .put("prefix", SecondLink.NAME + "-" + prefix)
                                .put("sync", link.sync())
                                .put("changes", false),
                        Profile.class));
    }

    /** So many producers, and as many groups and transactional producers. */
    public int librdkafkaClients() {
        return librdkafkaPython.isEmpty() ? 0 : LIBRDKAFKA_CLIENTS;
    }

    /** A secured sandbox's application may delete nothing. */
    public boolean deletes() {
        return deletions && !secured;
    }

    /** Whether the clients run whose answers only a lossless failover keeps. */
    public boolean checksLossless() {
        return sync || assumeLossless;
    }

    public boolean shortRetention() {
        return retentionS > 0;
    }

    /** Whether the clients that no standby calls have the settings for a silent region. */
    public boolean tunedClients() {
        return shortTimeouts || steps.contains(Step.FAILOVER_SILENT);
    }

    /** Whether stock Java producers keep their defaults although a region goes silent. */
    public boolean calledClients() {
        return tunedClients()
                && !shortTimeouts
                && !agentSettings.getOrDefault("silent.region.hold.ms", "0").equals("0");
    }

    /** The same for consumers. */
    public boolean calledConsumers() {
        return calledClients() && Boolean.parseBoolean(agentSettings.get("silent.region.consumers"));
    }

    private static void require(boolean condition, String rule) {
        if (!condition) {
            throw new Refusal("The drill profile is not usable: " + rule + ".");
        }
    }
}
