package io.twinlog.agent.point;

import io.twinlog.core.beat.FillingDisk;
import java.io.File;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import kafka.server.KafkaConfig;
import org.apache.kafka.server.config.ServerLogConfigs;

/** The disks of this broker's log directories. */
final class LogDisks {
    private final Map<File, FillingDisk> disks = new HashMap<>();
    private final LongSupplier nanos;

    LogDisks(KafkaConfig config, LongSupplier nanos) {
        this.nanos = nanos;
        Duration freeing = Duration.ofMillis(config.getLong(ServerLogConfigs.LOG_CLEANUP_INTERVAL_MS_CONFIG))
                .plusMillis(config.getLong(ServerLogConfigs.LOG_DELETE_DELAY_MS_CONFIG));
        config.logDirs().forEach(directory -> disks.put(new File(directory), new FillingDisk(freeing)));
    }

    boolean isOneNearlyFull() {
        boolean found = false;
        for (Map.Entry<File, FillingDisk> disk : disks.entrySet()) {
            File directory = disk.getKey();
            long used = directory.getTotalSpace() - directory.getFreeSpace();
            found |= disk.getValue().isNearlyFull(used, directory.getUsableSpace(), nanos.getAsLong());
        }
        return found;
    }
}
