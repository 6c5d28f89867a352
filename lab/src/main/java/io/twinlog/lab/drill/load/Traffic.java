package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.plan.Profile;
import io.twinlog.lab.drill.record.Clock;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;

/** One producer's fixed schedule: when its records are due, how large they are and where they go. */
final class Traffic {
    private static final List<String> CODECS = List.of("none", "lz4", "zstd", "none", "snappy", "lz4", "gzip");
    private static final int KEYS = 10_000;
    private static final int TOPICS_A_PRODUCER = 3;

    private final Layout layout;
    private final SplittableRandom random;
    private final int[] topics = new int[TOPICS_A_PRODUCER];
    private final double intervalUs;
    private final double meanBytes;
    private double dueUs;

    Traffic(Stage stage, Client producer) {
        Profile profile = stage.layout.profile();
        layout = stage.layout;
        random = stage.random(producer);
        intervalUs = (double) Clock.SECOND_US * profile.producers() / profile.recordsPerS();
        meanBytes = profile.rateMbS() * 1e6 / profile.recordsPerS();
        int[] plain = layout.plainTopics();
        // Across many topics one Zipf draw would put a tenth of all traffic on the first.
        topics[0] = plain[zipf(Math.min(plain.length, 64)) * plain.length / Math.min(plain.length, 64)];
        topics[1] = plain[random.nextInt(plain.length)];
        topics[2] = producer.index() % profile.topics() == 0 ? Layout.INPUT_TOPIC : plain[random.nextInt(plain.length)];
    }

    static String codec(Client client) {
        return CODECS.get(client.index() % CODECS.size());
    }

    void begin() {
        if (dueUs == 0) {
            dueUs = Clock.nowUs() + random.nextDouble() * intervalUs;
        }
    }

    long dueUs() {
        return (long) dueUs;
    }

    void advance() {
        dueUs += intervalUs;
    }

    int[] topics() {
        return topics.clone();
    }

    int nextKey() {
        return zipf(KEYS);
    }

    /** The last quarter of each topic stays idle. */
    int partitionOf(int key) {
        int busy = Math.max(1, layout.width() * 3 / 4);
        return topics[random.nextInt(topics.length)] * layout.width() + key % busy;
    }

    /** Most records are small, some are medium and one in fifty is large. The shares average to 1. */
    int nextSize() {
        int draw = random.nextInt(100);
        double share = draw < 70 ? 0.4 : draw < 98 ? 2 : 8;
        return (int) (meanBytes * share * (0.5 + random.nextDouble()));
    }

    /** A rank below the bound, with probability about inversely proportional to the rank. */
    private int zipf(int bound) {
        return (int) Math.pow(bound + 1, random.nextDouble()) - 1;
    }

    static byte[] keyBytes(int key) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(key).array();
    }
}
