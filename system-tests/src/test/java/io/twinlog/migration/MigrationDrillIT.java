package io.twinlog.migration;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The oldest source, which differs most. {@link MigrationDrills} has the others. */
class MigrationDrillIT {
    @Test
    @Timeout(1200)
    void nothingIsLostThroughAnUncleanElectionAndAKillInEachStep(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
            throws IOException {
        MigrationDrill.run(OldCluster.Release.ZOOKEEPER_2_8, dir);
    }
}
