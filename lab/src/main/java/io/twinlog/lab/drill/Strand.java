package io.twinlog.lab.drill;

import io.twinlog.lab.drill.check.Checker;
import io.twinlog.lab.drill.check.ReplicaCheck;
import io.twinlog.lab.drill.check.Verdict;
import io.twinlog.lab.drill.load.Bootstraps;
import io.twinlog.lab.drill.load.Load;
import io.twinlog.lab.drill.load.Shard;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.plan.Profile;
import io.twinlog.lab.drill.record.RecordingFiles;
import io.twinlog.lab.drill.record.Timeline;
import io.twinlog.lab.sandbox.Sandbox;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One link's part of a drill: its topics and clients, its flips, and the check of its promises. */
final class Strand implements Closeable {
    final Layout layout;
    final Workspace workspace;
    final Operator operator;

    /** The checks that need running clusters. */
    final List<Verdict> further = new ArrayList<>();

    private @Nullable Load load;

    Strand(Profile profile, Path dir, Sandbox sandbox) {
        layout = new Layout(profile);
        workspace = new Workspace(dir);
        operator = new Operator(
                layout,
                workspace,
                (site, arguments) -> sandbox.run(site.toString(), arguments),
                site -> sandbox.flags(site.toString()));
    }

    List<Shard> shards() {
        return Shard.all(layout.profile().loadProcesses());
    }

    void start(Bootstraps addresses, long seed) throws IOException {
        load = new Load(layout.profile(), addresses, shards(), seed, workspace::shard);
        load.start();
    }

    Load load() {
        return Objects.requireNonNull(load);
    }

    /** @param folders those of every broker's logs */
    Verdict judge(Timeline timeline, List<Path> nodeLogs, List<Path> folders) throws IOException {
        RecordingFiles recording = new RecordingFiles(workspace.records());
        Verdict verdict = Checker.check(layout, timeline, recording, nodeLogs);
        if (timeline.bothRunning() && timeline.problems().isEmpty()) {
            verdict = verdict.and(ReplicaCheck.judge(layout, folders, recording.general()));
        }
        return further.stream().reduce(verdict, Verdict::and);
    }

    @Override
    public void close() throws IOException {
        if (load != null) {
            load.close();
        }
    }
}
