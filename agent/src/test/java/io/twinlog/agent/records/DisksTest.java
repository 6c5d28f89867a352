package io.twinlog.agent.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.report.Custody.Flaw;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.storage.internals.checkpoint.CleanShutdownFileHandler;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DisksTest {
    @TempDir
    Path first;

    @TempDir
    Path second;

    @TempDir
    Path spare;

    @TempDir
    Path aside;

    @BeforeEach
    void runOnce() throws IOException {
        Files.writeString(first.resolve("meta.properties"), "");
        start("boot", first, second).doubtNoted();
    }

    @Test
    void aCrashOrAnAddedDiskIsNoFlaw() {
        assertThat(start("boot", first, second).doubt()).isNull();
        assertThat(start("boot", first, second, spare).mayHaveLostTails()).isFalse();
    }

    @Test
    void aReplacedDiskIsInDoubtUntilThatIsNoted() {
        assertThat(start("boot", first, spare).doubt()).isEqualTo(Flaw.OTHER_DISKS);

        Disks later = start("boot", first, spare);
        assertThat(later.mayHaveLostTails()).isTrue();
        later.doubtNoted();
        assertThat(start("boot", first, spare).mayHaveLostTails()).isFalse();
    }

    @Test
    void anotherBootIsAFlawOnlyWithoutACleanStop() throws IOException {
        assertThat(start("next", first, second).doubt()).isEqualTo(Flaw.POWER);

        for (Path disk : List.of(first, second)) {
            Files.createFile(disk.resolve(CleanShutdownFileHandler.CLEAN_SHUTDOWN_FILE_NAME));
        }
        assertThat(start("third", first, second).doubt()).isNull();
    }

    @Test
    void aDiskThatMissedACleanStopIsAFlaw() throws IOException {
        Files.createFile(first.resolve(CleanShutdownFileHandler.CLEAN_SHUTDOWN_FILE_NAME));

        assertThat(start("boot", first, second).doubt()).isEqualTo(Flaw.POWER);
    }

    @Test
    void aFailureThatHaltedTheBrokerIsAFlawOnce() {
        start("boot", first, second).noteFailure();

        assertThat(start("boot", first, second).doubt()).isEqualTo(Flaw.POWER);
        assertThat(start("boot", first, second).doubt()).isNull();
        assertThat(aside).isDirectoryNotContaining("glob:**/twinlog-failed*");
    }

    @Test
    void aCrashIsAFlawInANewContainerSinceItMayHaveBeenAFailure() {
        aside = spare;

        assertThat(start("boot", first, second).doubt()).isEqualTo(Flaw.POWER);
        assertThat(start("boot", first, second).doubt()).isNull();
    }

    @Test
    void aCopyOfARunningBrokersFilesIsAFlaw() throws IOException {
        Path identity = first.resolve("meta.properties");
        Object before = Files.getAttribute(identity, "unix:ctime");
        while (Files.getAttribute(identity, "unix:ctime").equals(before)) {
            Files.writeString(identity, "restored");
        }

        assertThat(start("boot", first, second).doubt()).isEqualTo(Flaw.OTHER_DISKS);
    }

    @Test
    void theDisksOfRelease031AreNoFlaw() throws IOException {
        Files.delete(first.resolve("twinlog-run"));
        Files.delete(second.resolve("twinlog-run"));

        assertThat(start("boot", first, second).doubt()).isNull();
    }

    private Disks start(String boot, Path... all) {
        Disks disks = new Disks(List.of(all), boot, aside);
        disks.beginRun();
        return disks;
    }
}
