package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.load.Share.Assignment;
import io.twinlog.lab.drill.load.Share.Order;
import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Failed;
import io.twinlog.lab.drill.record.Recorder;
import io.twinlog.lab.sandbox.Await;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** This process's share of a drill's clients, and the record of what they sent and got back. */
final class Crew implements Share {
    private static final Duration START_LIMIT = Duration.ofMinutes(3);
    private static final Duration STOP_LIMIT = Duration.ofSeconds(90);
    private static final Duration SCAN_LIMIT = Duration.ofMinutes(20);

    private final Recorder recorder;
    private final Progress progress;
    private final Stage stage;
    private final Cast cast;
    private final Map<Worker, Thread> sources = new LinkedHashMap<>();
    private final Map<Worker, Thread> pipeline = new LinkedHashMap<>();
    private final Map<Worker, Thread> readers = new LinkedHashMap<>();

    Crew(Assignment assignment) throws IOException {
        Layout layout = new Layout(assignment.profile());
        recorder = new Recorder(assignment.directory());
        progress = new Progress(layout);
        stage = new Stage(layout, assignment.addresses(), assignment.seed(), recorder.andThen(progress));
        cast = new Cast(stage, assignment.shard());
    }

    @Override
    public void obey(Order order) throws InterruptedException {
        switch (order) {
            case START -> start();
            case START_PROBES, STOP_PROBES -> stage.probing = order == Order.START_PROBES;
            case STOP_SOURCES -> {
                stage.producing = false;
                join(sources, STOP_LIMIT);
            }
            case STOP_PIPELINE -> {
                stage.inputEnds.complete(Topics.logEnds(stage.layout, stage.addresses));
                join(pipeline, STOP_LIMIT);
            }
            case READ_TO_END -> {
                stage.finalEnds.complete(Topics.logEnds(stage.layout, stage.addresses));
                launch(cast.scanners(), readers);
                join(readers, SCAN_LIMIT);
            }
            case READ_REPLAYED -> {
                stage.replayEnds.complete(Topics.logEnds(stage.layout, stage.addresses));
                launch(cast.replayScanners(), readers);
                join(readers, SCAN_LIMIT);
            }
        }
    }

    @Override
    public List<String> idleSince(long sinceUs) {
        return progress.idleSince(sinceUs);
    }

    private void start() {
        launch(cast.readers(), readers);
        launch(cast.pipeline(), pipeline);
        launch(cast.sources(), sources);
        awaitReady();
        launch(cast.latecomers(), readers);
        awaitReady();
    }

    /** Stops each application wherever it is, and starts it again with other addresses. Its records' IDs count on. */
    void restartAt(Bootstraps addresses) {
        stage.addresses = addresses;
        for (Map<Worker, Thread> crew : List.of(sources, pipeline, readers)) {
            Map<Worker, Thread> applications = new LinkedHashMap<>(crew);
            applications.keySet().removeIf(worker -> worker.client.site().isPresent());
            Await.until(
                    STOP_LIMIT,
                    () -> {
                        applications.values().forEach(Thread::interrupt);
                        return applications.values().stream().noneMatch(Thread::isAlive);
                    },
                    () -> "Some clients did not stop; see their threads.");
            launch(List.copyOf(applications.keySet()), crew);
        }
    }

    private void awaitReady() {
        Await.until(
                START_LIMIT,
                () -> unready().findAny().isEmpty(),
                () -> "These clients did not get to work: " + unready().limit(5).toList()
                        + "; check the addresses and the link.");
    }

    private Stream<Client> unready() {
        return Stream.of(sources, pipeline, readers)
                .flatMap(crew -> crew.keySet().stream())
                .filter(worker -> !worker.ready)
                .map(worker -> worker.client);
    }

    private void launch(List<Worker> workers, Map<Worker, Thread> crew) {
        for (Worker worker : workers) {
            Thread thread = new Thread(worker, worker.client.toString());
            thread.setDaemon(true);
            thread.setUncaughtExceptionHandler((t, error) -> stage.failed(worker.client, error));
            thread.start();
            crew.put(worker, thread);
        }
    }

    private void join(Map<Worker, Thread> crew, Duration limit) throws InterruptedException {
        long untilUs = Clock.nowUs() + limit.toNanos() / 1_000;
        for (var member : crew.entrySet()) {
            TimeUnit.MICROSECONDS.timedJoin(member.getValue(), untilUs - Clock.nowUs());
            if (member.getValue().isAlive()) {
                String where = Arrays.stream(member.getValue().getStackTrace())
                        .map(StackTraceElement::getMethodName)
                        .collect(Collectors.joining(" < "));
                stage.events.accept(new Failed(
                        member.getKey().client, "still stuck after the load had stopped, in " + where, Clock.nowUs()));
                member.getValue().interrupt();
            }
        }
    }

    @Override
    public void close() throws IOException {
        stage.producing = false;
        long[] anywhere = new long[stage.layout.profile().partitions()];
        stage.inputEnds.complete(anywhere);
        stage.finalEnds.complete(anywhere);
        Stream.of(sources, pipeline, readers).forEach(crew -> crew.values().forEach(Thread::interrupt));
        recorder.close();
    }
}
