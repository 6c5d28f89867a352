package io.twinlog.lab.bench;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** The records, which follow from their numbers alone: JSON-like text of uneven sizes, on Zipf partitions. */
final class Data {
    private static final int POOL_BYTES = 1 << 26;
    private static final List<String> STATES = List.of("authorised", "captured", "settled", "refunded", "declined");
    private static final List<String> CURRENCIES = List.of("EUR", "USD", "GBP", "JPY");

    private final byte[] pool;
    private final List<TopicPartition> partitions;
    private final int meanBytes;

    Data(List<TopicPartition> partitions, int meanBytes) {
        this.meanBytes = meanBytes;
        this.partitions = partitions;
        SplittableRandom random = new SplittableRandom(0);
        StringBuilder text = new StringBuilder();
        while (text.length() < POOL_BYTES) {
            text.append("{\"payment_id\":\"")
                    .append(Long.toHexString(random.nextLong()))
                    .append("\",\"account\":")
                    .append(random.nextInt(1_000_000))
                    .append(",\"amount_minor\":")
                    .append(random.nextInt(100_000))
                    .append(",\"currency\":\"")
                    .append(CURRENCIES.get(random.nextInt(CURRENCIES.size())))
                    .append("\",\"state\":\"")
                    .append(STATES.get(random.nextInt(STATES.size())))
                    .append("\",\"channel\":\"card-not-present\"},");
        }
        pool = text.toString().getBytes(StandardCharsets.US_ASCII);
    }

    List<TopicPartition> partitions() {
        return partitions;
    }

    ProducerRecord<byte[], byte[]> record(long number) {
        SplittableRandom random = new SplittableRandom(number);
        TopicPartition partition = partitions.get((int) Math.pow(partitions.size() + 1, random.nextDouble()) - 1);
        int bytes = random.nextInt(meanBytes / 10, meanBytes * 19 / 10);
        int from = random.nextInt(POOL_BYTES - bytes);
        byte[] key = ByteBuffer.allocate(Long.BYTES).putLong(number).array();
        return new ProducerRecord<>(
                partition.topic(), partition.partition(), key, Arrays.copyOfRange(pool, from, from + bytes));
    }

    static long number(ConsumerRecord<byte[], byte[]> record) {
        return ByteBuffer.wrap(record.key()).getLong();
    }
}
