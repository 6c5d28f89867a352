package io.twinlog.agent.records;

import io.twinlog.agent.broker.LastRun;
import io.twinlog.core.report.Custody;
import io.twinlog.core.report.Custody.Flaw;
import io.twinlog.core.report.Custody.Run;
import io.twinlog.core.store.Json;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.checkpoint.CleanShutdownFileHandler;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A broker's log directories: what they showed at its start, and the small files that it keeps on all of them. */
final class Disks implements LastRun {
    private static final Logger LOG = LoggerFactory.getLogger(Disks.class);
    private static final String BOOT = "twinlog-boot";
    private static final String RUN = "twinlog-run";
    private static final String DOUBT = "twinlog-doubt";
    private static final String COPIED = "twinlog-copied";
    private static final String FAILED = "twinlog-failed";

    private final List<Path> all;
    private final String boot;
    private final Path aside;
    private final String asideId;
    private final UUID thisRun = UUID.randomUUID();
    private final List<Path> earlierSigns = new ArrayList<>();
    private boolean failed;
    private final List<Path> used = new ArrayList<>();
    private final @Nullable Flaw flaw;
    private volatile boolean unnoted;
    private volatile boolean mayBeBackup;
    private boolean stoppedCleanly = true;
    private boolean copied;

    /**
     * @param changed see {@link Disks#changed}
     * @param aside see {@link Disks#identify}; null before release 0.5.1
     */
    record Begun(Run run, String changed, @Nullable String aside) {}

    /**
     * Before Kafka loads the logs, which removes its sign of a clean stop.
     *
     * @param aside a folder that is on none of the disks, and need not outlast the machine's boot
     */
    Disks(List<Path> all, String boot, Path aside) {
        this.aside = aside;
        asideId = identify(aside);
        this.all = all;
        this.boot = boot;
        List<Custody.Disk> found = all.stream().map(this::inspect).toList();
        copied |= found.stream().anyMatch(Custody.Disk::copied);
        flaw = Custody.flawOf(found);
        unnoted = flaw != null || copied || all.stream().anyMatch(disk -> Files.exists(disk.resolve(DOUBT)));
        mayBeBackup = copied || all.stream().anyMatch(disk -> Files.exists(disk.resolve(COPIED)));
    }

    /** Null if this start found the last run's disks, and that run stopped cleanly or its machine stayed up. */
    @Nullable
    Flaw doubt() {
        return flaw;
    }

    /** Whether any one's files were put there since the last run, as from a backup. */
    boolean areCopies() {
        return copied;
    }

    /** Whether no broker has run on any of them. */
    boolean areNew() {
        return used.isEmpty();
    }

    @Override
    public boolean mayHaveLostTails() {
        return unnoted;
    }

    @Override
    public boolean stoppedCleanly() {
        return stoppedCleanly;
    }

    @Override
    public void doubtNoted() {
        if (unnoted) {
            store(DOUBT, null);
            unnoted = false;
        }
    }

    @Override
    public boolean mayBeBackup() {
        return mayBeBackup;
    }

    @Override
    public void linksConfirmed() {
        if (mayBeBackup) {
            store(COPIED, null);
            mayBeBackup = false;
        }
    }

    private Custody.Disk inspect(Path disk) {
        boolean hasBoot = Files.exists(disk.resolve(BOOT));
        if (!hasBoot
                && disk.resolve("recovery-point-offset-checkpoint").toFile().length() == 0) {
            return new Custody.Disk(null, false, false);
        }
        used.add(disk);
        try {
            Begun last = Files.exists(disk.resolve(RUN))
                    ? Json.read(Files.readString(disk.resolve(RUN)), Begun.class)
                    : new Begun(Run.earlier(all.size()), changed(disk), null);
            earlierSigns.add(signAside(last.run().id()));
            if (Files.exists(signAside(last.run().id()))) {
                stoppedCleanly = false;
                return new Custody.Disk(last.run(), true, false);
            }
            if (showsCleanStop(disk)) {
                // Moved files and an old backup look alike. The standby's comparison tells them apart at little cost.
                copied |= !last.changed().equals(changed(disk));
                return new Custody.Disk(last.run(), false, false);
            }
            stoppedCleanly = false;
            // A clean stop leaves its sign on every disk that has not failed. A new folder aside may have lost one.
            return new Custody.Disk(
                    last.run(),
                    !hasBoot
                            || !Files.readString(disk.resolve(BOOT)).equals(boot)
                            || all.stream().anyMatch(Disks::showsCleanStop)
                            || (last.aside() != null && !last.aside().equals(asideId)),
                    !last.changed().equals(changed(disk)));
        } catch (IOException | RuntimeException e) {
            LOG.warn("Cannot tell whether {} has lost power", disk, e);
            return new Custody.Disk(null, true, false);
        }
    }

    private static boolean showsCleanStop(Path disk) {
        return Files.exists(disk.resolve(CleanShutdownFileHandler.CLEAN_SHUTDOWN_FILE_NAME));
    }

    /** A disk that fails loses what was not synced, though the machine stays up. Kafka halts at once if it was the last. */
    synchronized void noteFailure() {
        if (!failed) {
            failed = true;
            try {
                Files.createFile(signAside(thisRun));
            } catch (IOException e) {
                LOG.warn("Could not note in {} that a log directory has failed", aside, e);
            }
        }
    }

    /** The same for as long as the folder keeps its files. */
    private static String identify(Path folder) {
        Path mark = folder.resolve("twinlog-started");
        try {
            mark.toFile().createNewFile();
            return Files.getLastModifiedTime(mark).toString();
        } catch (IOException e) {
            LOG.warn("Cannot write in {}, so every crash will count as a loss of power", folder, e);
            return UUID.randomUUID().toString();
        }
    }

    private Path signAside(UUID run) {
        return aside.resolve(FAILED + "-" + run);
    }

    /** When a file that Kafka leaves alone was last touched. No copy of the files can keep that. */
    private static String changed(Path disk) {
        try {
            return Files.getAttribute(disk.resolve("meta.properties"), "unix:ctime")
                    .toString();
        } catch (IOException | UnsupportedOperationException unknown) {
            return "";
        }
    }

    static String bootId() {
        try {
            return Files.readString(Path.of("/proc/sys/kernel/random/boot_id"));
        } catch (IOException notLinux) {
            return ProcessHandle.of(1)
                    .flatMap(first -> first.info().startInstant())
                    .map(Object::toString)
                    .orElseGet(() -> UUID.randomUUID().toString());
        }
    }

    /** Once every {@link #doubt} that must outlast this run is stored, since the next start no longer sees it. */
    void beginRun() {
        if (unnoted) {
            store(DOUBT, true);
        }
        if (mayBeBackup) {
            store(COPIED, true);
        }
        Run run = new Run(thisRun, all.size());
        for (Path disk : all) {
            write(disk.resolve(RUN), Json.write(new Begun(run, changed(disk), asideId)));
            write(disk.resolve(BOOT), boot);
        }

        earlierSigns.forEach(sign -> write(sign, ""));
    }

    /**
     * A file as each disk of the last run has it.
     *
     * @param absent stands for one that is not there
     * @param damaged and this for one that cannot be read
     */
    <T> List<T> read(String name, Class<T> type, T absent, T damaged) {
        List<T> found = new ArrayList<>();
        for (Path file : used.stream().map(disk -> disk.resolve(name)).toList()) {
            try {
                found.add(Files.exists(file) ? Json.read(Files.readString(file), type) : absent);
            } catch (IOException | RuntimeException e) {
                LOG.warn("Could not read {}", file, e);
                found.add(damaged);
            }
        }
        return found;
    }

    /** @param value null removes the file */
    void store(String name, @Nullable Object value) {
        all.forEach(disk -> write(disk.resolve(name), value == null ? "" : Json.write(value)));
    }

    /** Without a sync, so it outlasts only the process. */
    void jot(String name, Object value) {
        String text = Json.write(value);
        for (Path disk : all) {
            try {
                Path next = Files.writeString(disk.resolve(name + ".next"), text);
                Files.move(next, disk.resolve(name), StandardCopyOption.ATOMIC_MOVE);
            } catch (IOException e) {
                LOG.debug("Could not write {} in {}", name, disk, e);
            }
        }
    }

    /** Kafka finds a failed disk by itself. */
    private static void write(Path file, String text) {
        try {
            if (text.isEmpty()) {
                Files.deleteIfExists(file);
                return;
            }
            Path next = file.resolveSibling(file.getFileName() + ".next");
            Files.writeString(next, text);
            try (FileChannel written = FileChannel.open(next, StandardOpenOption.WRITE)) {
                written.force(true);
            }
            Utils.atomicMoveWithFallback(next, file);
        } catch (IOException e) {
            LOG.warn("Could not write {}", file, e);
        }
    }
}
