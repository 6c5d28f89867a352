package io.twinlog.migration;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.kafka.common.utils.Utils;

/** By hand, through {@code system-tests/by-hand/migration}: the drill from each release that is named. */
final class MigrationDrills {
    private MigrationDrills() {}

    public static void main(String[] releases) throws IOException {
        for (String release : releases) {
            Path dir = Files.createTempDirectory("migration");
            System.out.println("Migrating from " + release + " in " + dir);
            MigrationDrill.run(OldCluster.Release.valueOf(release), dir);
            Utils.delete(dir.toFile());
            System.out.println("Passed.");
        }
    }
}
