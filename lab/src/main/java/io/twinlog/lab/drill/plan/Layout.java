package io.twinlog.lab.drill.plan;

import io.twinlog.lab.drill.plan.Client.Role;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * The topics of a profile and who reads them. Every machine of a drill derives the same layout, so
 * recordings name a partition by one number.
 */
public final class Layout {
    public static final int DIRECT_TOPIC = 0;
    public static final int INPUT_TOPIC = 1;
    public static final int OUTPUT_TOPIC = 2;
    public static final int SHORT_LIVED_WIDTH = 6;
    public static final int EXPIRING_MS = 5_000;
    static final int FEWEST_TOPICS = 6;
    /** Where a profile has no compacted topic, this is its first ledger. */
    private static final int COMPACTED_TOPIC = 3;

    private static final int PARTITIONS_A_LIGHT_GROUP = 4;

    /** One on each group protocol. */
    private static final int LATEST_GROUPS = 2;

    private final Profile profile;
    private final int firstLedger;
    private final int firstPlain;
    private final List<String> names = new ArrayList<>();
    private final Map<String, Integer> numbers = new HashMap<>();

    public Layout(Profile profile) {
        this.profile = profile;
        this.firstLedger = COMPACTED_TOPIC + (profile.compacted() ? 1 : 0);
        this.firstPlain = firstLedger + Math.max(2, profile.topics() / 5);
        for (int topic = 0; topic < profile.topics(); topic++) {
            String kind =
                    switch (topic) {
                        case DIRECT_TOPIC -> "direct";
                        case INPUT_TOPIC -> "input";
                        case OUTPUT_TOPIC -> "output";
                        default -> compacted(topic) ? "compacted" : (topic < firstPlain ? "ledger-" : "plain-") + topic;
                    };
            names.add(profile.prefix() + "-" + kind);
            numbers.put(names.get(topic), topic);
        }
    }

    public Profile profile() {
        return profile;
    }

    /** Partitions in each topic. */
    public int width() {
        return profile.partitions() / profile.topics();
    }

    public String topicName(int topic) {
        return names.get(topic);
    }

    public List<String> topicNames() {
        return List.copyOf(names);
    }

    public int topicOf(int partition) {
        return partition / width();
    }

    public TopicPartition name(int partition) {
        return new TopicPartition(names.get(topicOf(partition)), partition % width());
    }

    public boolean has(String topic) {
        return numbers.containsKey(topic);
    }

    public int number(String topic, int partition) {
        return Objects.requireNonNull(numbers.get(topic), topic) * width() + partition;
    }

    public int number(TopicPartition partition) {
        return number(partition.topic(), partition.partition());
    }

    public IntStream partitionsOf(int topic) {
        return IntStream.range(topic * width(), (topic + 1) * width());
    }

    public boolean transactional(int topic) {
        return topic >= OUTPUT_TOPIC && topic < firstPlain;
    }

    public boolean compacted(int topic) {
        return profile.compacted() && topic == COMPACTED_TOPIC;
    }

    public int[] compactedTopics() {
        return IntStream.range(COMPACTED_TOPIC, firstLedger).toArray();
    }

    public int[] ledgerTopics() {
        return IntStream.range(firstLedger, firstPlain).toArray();
    }

    public int plainResultsTopic() {
        return firstPlain;
    }

    public int[] plainTopics() {
        return IntStream.range(firstPlain, profile.topics()).toArray();
    }

    /** A group on a ledger also reads a plain topic, so open transactions do not time its flip. */
    public int[] topicsOfGroup(int group) {
        int topic = firstLedger + group % (profile.topics() - firstLedger);
        return transactional(topic)
                ? new int[] {topic, firstPlain + group % (profile.topics() - firstPlain)}
                : new int[] {topic};
    }

    public IntStream partitionsOf(Client group) {
        if (group.role() != Role.LIGHT_GROUP) {
            return Arrays.stream(topicsOfGroup(group.index())).flatMap(this::partitionsOf);
        }
        int first = firstPlain * width();
        int count = profile.partitions() - first;
        return IntStream.range(0, PARTITIONS_A_LIGHT_GROUP)
                .map(i -> first + (group.index() * PARTITIONS_A_LIGHT_GROUP + i) % count)
                .distinct();
    }

    public List<Client> groups() {
        return Stream.of(
                        clients(Role.GROUP, 0, profile.stockGroups()),
                        clients(Role.LIGHT_GROUP, profile.stockGroups(), profile.groups()),
                        clients(Role.LIBRDKAFKA_GROUP, 0, profile.librdkafkaClients()),
                        clients(Role.LATEST_GROUP, 0, profile.latestGroups() ? LATEST_GROUPS : 0))
                .flatMap(some -> some)
                .toList();
    }

    /** Beside a second link, every other stock group belongs to the link that does not have its topics. */
    public boolean isInOtherLink(Client group) {
        return profile.second() != null
                && group.role().isGroup()
                && group.role() != Role.LIGHT_GROUP
                && group.index() % 2 == 1;
    }

    /** The producers that always have a transaction open. */
    public List<Client> transactors() {
        return Stream.concat(
                        clients(Role.TRANSACTOR, 0, profile.openTransactions()),
                        clients(Role.LIBRDKAFKA_TRANSACTOR, 0, profile.librdkafkaClients()))
                .toList();
    }

    private static Stream<Client> clients(Role role, int from, int until) {
        return IntStream.range(from, until).mapToObj(i -> new Client(role, i));
    }

    /** The partitions whose records are soon deleted. They have no numbers, since nothing stays for the checker to read. */
    public List<TopicPartition> shortLived() {
        return Stream.of(trimmedTopic(), expiringTopic())
                .flatMap(topic -> IntStream.range(0, profile.deletes() ? SHORT_LIVED_WIDTH : 0)
                        .mapToObj(i -> new TopicPartition(topic, i)))
                .toList();
    }

    public String trimmedTopic() {
        return profile.prefix() + "-trimmed";
    }

    public String expiringTopic() {
        return profile.prefix() + "-expiring";
    }

    /** The client's ID in Kafka, which is also its group ID or transactional ID. */
    public String kafkaName(Client client) {
        return profile.prefix() + "-" + client;
    }
}
