package io.twinlog.lab.drill.load;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.quota.ClientQuotaFilter;

/** Something in a cluster's metadata that can hold a counter. It reads zero until it is set. */
enum Dial {
    TOPIC_SETTING {
        @Override
        long read(Admin admin, String name) throws ExecutionException, InterruptedException {
            if (!admin.listTopics().names().get().contains(name)) {
                return 0;
            }
            ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, name);
            var settings = admin.describeConfigs(List.of(topic)).all().get().get(topic);
            return Long.parseLong(Objects.requireNonNull(settings).get(SETTING).value());
        }

        @Override
        void set(Admin admin, String name, long counter) throws ExecutionException, InterruptedException {
            if (!admin.listTopics().names().get().contains(name)) {
                create(admin, name);
            }
            var change = new AlterConfigOp(new ConfigEntry(SETTING, Long.toString(counter)), AlterConfigOp.OpType.SET);
            admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, name), List.of(change)))
                    .all()
                    .get();
        }
    },

    USERS_QUOTA {
        @Override
        long read(Admin admin, String name) throws ExecutionException, InterruptedException {
            return admin.describeClientQuotas(ClientQuotaFilter.all())
                    .entities()
                    .get()
                    .getOrDefault(user(name), Map.of())
                    .getOrDefault(QUOTA, 0.0)
                    .longValue();
        }

        @Override
        void set(Admin admin, String name, long counter) throws ExecutionException, InterruptedException {
            var change = new ClientQuotaAlteration.Op(QUOTA, (double) counter);
            admin.alterClientQuotas(List.of(new ClientQuotaAlteration(user(name), List.of(change))))
                    .all()
                    .get();
        }
    },

    /** The lowest of some numbered topics. It falls if a creation or a deletion is taken back. */
    OLDEST_TOPIC {
        @Override
        long read(Admin admin, String name) throws ExecutionException, InterruptedException {
            return numbers(admin, name).stream().min(Long::compare).orElse(0L);
        }

        @Override
        void set(Admin admin, String name, long counter) throws ExecutionException, InterruptedException {
            create(admin, name + "-" + counter);
            List<Long> numbers = numbers(admin, name);
            if (!numbers.contains(counter)) {
                throw new ExecutionException(
                        new UnknownTopicOrPartitionException("This broker may lack older ones too."));
            }
            admin.deleteTopics(numbers.stream()
                            .filter(number -> number < counter)
                            .map(number -> name + "-" + number)
                            .toList())
                    .all()
                    .get();
        }
    };

    /** It does nothing in a topic that is not compacted. */
    private static final String SETTING = "min.compaction.lag.ms";

    private static final String QUOTA = "producer_byte_rate";

    abstract long read(Admin admin, String name) throws ExecutionException, InterruptedException;

    abstract void set(Admin admin, String name, long counter) throws ExecutionException, InterruptedException;

    private static void create(Admin admin, String topic) throws ExecutionException, InterruptedException {
        admin.createTopics(List.of(new NewTopic(topic, 1, Topics.REPLICAS)))
                .all()
                .get();
    }

    private static ClientQuotaEntity user(String name) {
        return new ClientQuotaEntity(Map.of(ClientQuotaEntity.USER, name));
    }

    private static List<Long> numbers(Admin admin, String name) throws ExecutionException, InterruptedException {
        return admin.listTopics().names().get().stream()
                .filter(topic -> topic.startsWith(name + "-"))
                .map(topic -> Long.valueOf(topic.substring(name.length() + 1)))
                .toList();
    }
}
