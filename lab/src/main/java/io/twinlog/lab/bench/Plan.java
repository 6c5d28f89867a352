package io.twinlog.lab.bench;

import io.twinlog.core.Refusal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * What a benchmark runs. Megabytes are of records before compression.
 *
 * @param brokers of each cluster
 * @param recordBytes the mean size of a value
 * @param rounds how often each figure is measured
 * @param seconds the length of each measurement under steady traffic
 * @param mirrorMakerLibs a folder with MirrorMaker 2's jars
 * @param jvmOptions for every broker, controller and MirrorMaker worker
 */
public record Plan(
        Set<Contender> contenders,
        Set<Step> steps,
        int brokers,
        int partitions,
        int recordBytes,
        int rateMbS,
        int backlogMb,
        int rounds,
        int seconds,
        int warmUpSeconds,
        int rttMs,
        boolean secured,
        Path mirrorMakerLibs,
        List<String> jvmOptions,
        Map<String, String> brokerSettings,
        Map<String, String> agentSettings) {

    /** What can be measured. */
    public enum Step {
        STEADY,
        COMMIT,
        BACK_TO_BACK,
        LAG,
        CATCH_UP,
        FIRST_COPY,
        FAILOVER
    }

    private static final int MAX_RECORDS = 200_000_000;

    public Plan {
        if (partitions < Pair.TOPICS || partitions % Pair.TOPICS != 0) {
            throw new Refusal(
                    "The partitions are shared among %d topics; give a multiple of that.".formatted(Pair.TOPICS));
        }
        if (IntStream.of(rateMbS, backlogMb, rounds, seconds, warmUpSeconds).anyMatch(value -> value < 1)) {
            throw new Refusal("A rate, size, count or time of the benchmark is below 1; give at least 1.");
        }
        if (brokers < 3 || recordBytes < 10 || recordBytes > 100_000) {
            throw new Refusal("The benchmark needs 3 brokers or more, and records of 10 to 100,000 bytes.");
        }
        if (Math.max((long) rateMbS * (Math.max(seconds, warmUpSeconds) + Groups.SECONDS), backlogMb)
                        * 1_000_000
                        / recordBytes
                > MAX_RECORDS) {
            throw new Refusal("The benchmark times %,d records at once at most; give a lower rate, time or backlog."
                    .formatted(MAX_RECORDS));
        }
        if (contenders.stream().anyMatch(Contender::isMirrorMaker) && !Files.isDirectory(mirrorMakerLibs)) {
            throw new Refusal(
                    "MirrorMaker 2's jars are not in " + mirrorMakerLibs
                            + "; run 'mvn -Dquick -f bench/mirrormaker package' in a checkout, or give --mirrormaker with Kafka's libs folder.");
        }
    }

    /** How often a step runs, if once is not enough. */
    int rounds(Step step) {
        return steps.contains(step) ? rounds : 0;
    }

    int recordsPerS() {
        return records(rateMbS);
    }

    int records(int megabytes) {
        return (int) (megabytes * 1_000_000L / recordBytes);
    }
}
