package io.twinlog.lab.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.HdrHistogram.HistogramLogProcessor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClassArchiveTest {
    private static final Class<?> PROGRAM = HistogramLogProcessor.class;

    @TempDir
    Path dir;

    @Test
    void anotherCopyOfTheJarsStartsFromTheFirstOnesArchive() throws IOException {
        ClassArchive first = copy("first", dir.resolve("cache"));
        assertThat(recordARun(first)).contains(PROGRAM.getName() + " source: file:");

        Disk.deleteTree(first.jars());

        ClassArchive second = copy("second", dir.resolve("cache"));
        Path ours =
                Files.copy(second.jars().resolve("program.jar"), second.jars().resolve("twinlog-new.jar"));
        Await.until(
                Duration.ofMinutes(3),
                () -> second.jvmArguments().get(0).startsWith("-XX:SharedArchiveFile"),
                () -> "No archive was made.");

        assertThat(run(second)).contains(PROGRAM.getName() + " source: shared objects file");
        // SLF4J complains of a jar that is there twice.
        assertThat(second.jvmArguments()).last().asString().endsWith("/jars/*" + File.pathSeparator + ours);
    }

    @Test
    void aCacheThatCannotBeWrittenOnlyCostsTime() throws IOException {
        ClassArchive archive = copy("only", Files.createFile(dir.resolve("a-file")));

        recordARun(archive);

        assertThat(run(archive)).contains(PROGRAM.getName() + " source: file:");
    }

    private ClassArchive copy(String name, Path cache) throws IOException {
        Path jars = Files.createDirectories(dir.resolve(name));
        Path jar = Path.of(
                PROGRAM.getProtectionDomain().getCodeSource().getLocation().getPath());
        Files.copy(jar, jars.resolve("program.jar"));
        return new ClassArchive(jars, dir.resolve(name + "-lists"), cache);
    }

    private String recordARun(ClassArchive archive) throws IOException {
        archive.startRecording();
        String loaded = run(archive);
        archive.finishRecording();
        return loaded;
    }

    private String run(ClassArchive archive) throws IOException {
        List<String> command = new ArrayList<>(List.of(Installation.java(), "-verbose:class"));
        command.addAll(archive.jvmArguments());
        command.addAll(List.of(
                PROGRAM.getName(), "-i", Files.createTempFile(dir, "", "").toString()));
        return JavaProcess.tool(command.toArray(String[]::new));
    }
}
