package io.twinlog.lab.bench;

import static io.twinlog.lab.bench.Figures.percentileMs;

import io.twinlog.core.Futures;
import io.twinlog.core.Refusal;
import io.twinlog.core.link.LinkMode;
import io.twinlog.lab.bench.Figures.BackToBack;
import io.twinlog.lab.bench.Figures.CatchUp;
import io.twinlog.lab.bench.Figures.Commits;
import io.twinlog.lab.bench.Figures.Lag;
import io.twinlog.lab.bench.Figures.Resumption;
import io.twinlog.lab.bench.Figures.Steady;
import io.twinlog.lab.bench.Plan.Step;
import io.twinlog.lab.bench.Producers.Sent;
import io.twinlog.lab.sandbox.Await;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import io.twinlog.lab.sandbox.User;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One contender's two clusters and clients, and the measurements that are made on them. */
final class Pair implements AutoCloseable {
    static final int TOPICS = 6;
    private static final Duration COPY_LIMIT = Duration.ofMinutes(3);
    private static final Duration POLL = Duration.ofMillis(20);

    /** Longer than a fetch waits, so that no fetch from before a hold brings part of the backlog. */
    private static final Duration QUIET = Duration.ofMillis(600);

    /** The first second of traffic after a pause is not measured. */
    static final int LEAD_IN_S = 1;

    private static final int WARM_UP_MB = 1_000;

    /** For the segments of discarded records to be rolled and deleted. */
    private static final Duration DELETION = Duration.ofMillis(2_500);

    final Contender contender;
    final Figures figures = new Figures();

    private final Plan plan;
    private final Sandbox sandbox;
    private final Site writer;
    private final Site standby;
    private final Producers producers;
    private final Groups groups;
    private @Nullable Mirror mirror;
    private @Nullable Transactions transactions;
    private int degradingsInWarmUp;

    Pair(Contender contender, Plan plan, Data data, Path dir, int basePort) {
        this.contender = contender;
        this.plan = plan;
        sandbox = Sandbox.up(dir, options(contender, plan, basePort));
        writer = new Site(connection(sandbox, sandbox.east().direct()), data.partitions());
        standby = new Site(connection(sandbox, sandbox.west().direct()), data.partitions());
        producers = new Producers(applications(), data, plan.recordsPerS());
        groups = new Groups(writer, standby);
    }

    private Map<String, Object> applications() {
        return connection(
                sandbox,
                contender.isTwinlog()
                        ? sandbox.east().clients()
                        : sandbox.east().direct());
    }

    /** One user does everything, since only it exists on both clusters from the start. */
    static Map<String, Object> connection(Sandbox sandbox, String bootstrap) {
        return sandbox.clientSettings(User.OPERATOR, bootstrap);
    }

    /** Neighbours in the list, and so the hottest partitions, are in different topics. */
    static List<TopicPartition> partitions(int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> new TopicPartition("bench-" + i % TOPICS, i / TOPICS))
                .toList();
    }

    static SandboxOptions options(Contender contender, Plan plan, int basePort) {
        SandboxOptions options = new SandboxOptions()
                .withoutLink()
                .mode(contender == Contender.TWINLOG_SYNC ? LinkMode.SYNC : LinkMode.ASYNC)
                .brokers(plan.brokers())
                .fullSpeed(true)
                .internalPartitions(Placement.INTERNAL_PARTITIONS)
                .heap("2g")
                .rttMs(plan.rttMs())
                .jvmOption("-Xms1g")
                .jvmOption("-XX:CICompilerCount=4")
                .setting("num.network.threads", "3")
                .setting("num.io.threads", "8")
                // So that discarded segments free their space at once.
                .setting("log.initial.task.delay.ms", "1000")
                .setting("log.retention.check.interval.ms", "1000")
                .setting("log.segment.delete.delay.ms", "500");
        if (plan.secured()) {
            options.secured().setting("super.users", "User:CN=east;User:CN=west;User:" + User.OPERATOR.login());
        }
        plan.jvmOptions().forEach(options::jvmOption);
        plan.brokerSettings().forEach(options::setting);
        if (contender == Contender.TWINLOG_BATCHED) {
            options.agentSetting("mirror.interval.ms", "150");
        }
        if (contender == Contender.STRETCHED) {
            options.stretched();
        }
        plan.agentSettings().forEach(options::agentSetting);
        if (basePort != 0) {
            options.basePort(basePort);
        }
        return contender.isTwinlog() ? options : options.withoutAgent();
    }

    /** Creates the topics and groups, and starts the mirror. */
    void connect() {
        boolean stretched = contender == Contender.STRETCHED;
        Placement placement = stretched ? Placement.stretch(sandbox) : Placement.ONE_SITE;
        writer.createTopics(placement);
        if (!contender.isTwinlog() && !stretched) {
            standby.createTopics();
        }
        producers.burst(plan.recordsPerS());
        groups.create();
        mirror = switch (contender) {
            case STOCK, STRETCHED -> null;
            case TWINLOG, TWINLOG_BATCHED, TWINLOG_SYNC -> new TwinlogMirror(sandbox);
            case MM2, MM2_BATCHED ->
                new MirrorMaker(sandbox, plan.mirrorMakerLibs(), contender == Contender.MM2_BATCHED);
        };
        awaitCopied();
        if (takes(Step.COMMIT) || takes(Step.BACK_TO_BACK)) {
            transactions = new Transactions(sandbox, applications(), placement);
        }
    }

    /** Whether the plan has a step, and it applies to this contender. */
    boolean takes(Step step) {
        return plan.steps().contains(step)
                && switch (step) {
                    case STEADY -> true;
                    // MirrorMaker does not copy transactions as such, and this schedule has no room for round trips.
                    case COMMIT -> !contender.isMirrorMaker() && !contender.waitsForWest();
                    case BACK_TO_BACK -> !contender.isMirrorMaker();
                    case LAG, FAILOVER -> mirrors();
                    case CATCH_UP -> contender == Contender.TWINLOG || contender.isMirrorMaker();
                    case FIRST_COPY -> contender == Contender.TWINLOG;
                };
    }

    boolean mirrors() {
        return mirror != null;
    }

    /** Runs both kinds of traffic. The stock pair's writer gets the same records as the others. */
    void warmUp() {
        int turns = 3;
        for (int i = 0; i < turns; i++) {
            if (plan.steps().contains(Step.CATCH_UP) && !contender.waitsForWest()) {
                catchUp(Math.min(WARM_UP_MB, plan.backlogMb()));
                checkAndDiscard();
            }
            int seconds = Math.max(1, plan.warmUpSeconds() / turns);
            withTransactions(seconds, some -> takes(Step.BACK_TO_BACK) ? some.backToBack(seconds) : some.run(seconds));
        }
        // The readers, and the standby's code that serves them, are cold too.
        if (takes(Step.LAG)) {
            lag();
        } else if (plan.steps().contains(Step.LAG)) {
            producers.steady(plan.recordsPerS(), LEAD_IN_S + plan.seconds());
        }
    }

    /** Cold brokers may have degraded a synchronous link, whose writes then do not wait. */
    void beginMeasuring() {
        if (contender == Contender.TWINLOG_SYNC) {
            sandbox.awaitProtected(Sandbox.WEST);
            degradingsInWarmUp = degradings().size();
        }
    }

    void endMeasuring() {
        if (contender == Contender.TWINLOG_SYNC) {
            sandbox.awaitProtected(Sandbox.WEST);
            degradings().stream().skip(degradingsInWarmUp).forEach(figures.degradings()::add);
        }
    }

    private List<String> degradings() {
        return sandbox.twinlog(Sandbox.EAST, "history").path("events").findParents("kind").stream()
                .filter(event -> event.path("kind").asText().equals("degraded"))
                .map(event -> event.path("summary").asText())
                .toList();
    }

    /** No consumer runs meanwhile. */
    Steady steady() {
        CompletableFuture<Sent> sending =
                Threads.start(() -> producers.steady(plan.recordsPerS(), LEAD_IN_S + plan.seconds()));
        Threads.sleep(Duration.ofSeconds(LEAD_IN_S));
        Cpu before = cpu();
        long startNanos = System.nanoTime();
        Sent sent = Futures.await(sending);
        Cpu cores = cpu().since(before, (System.nanoTime() - startNanos) / 1e9);
        awaitCopied();
        long[] nanos = measured(sent)
                .mapToLong(i -> sent.acknowledgedNanos()[i] - sent.dueNanos(i))
                .toArray();
        if (contender == Contender.TWINLOG_SYNC) {
            long wall = System.currentTimeMillis() - (System.nanoTime() - sent.dueNanos(0)) / 1000000;
            StringBuilder b = new StringBuilder("TL " + wall);
            int n = plan.recordsPerS() / 2;
            for (int k = 0; k + n <= sent.acknowledgedNanos().length; k += n) {
                b.append(' ').append((long) percentileMs(IntStream.range(k, k + n).mapToLong(i -> sent.acknowledgedNanos()[i] - sent.dueNanos(i)), 95));
            }
            System.err.println(b);
        }
        return new Steady(cores, percentileMs(LongStream.of(nanos), 50), percentileMs(LongStream.of(nanos), 99));
    }

    Optional<Commits> commits() {
        return withTransactions(plan.seconds(), some -> some.run(plan.seconds()));
    }

    Optional<BackToBack> backToBack() {
        return withTransactions(plan.seconds(), some -> some.backToBack(plan.seconds()));
    }

    /** Steady traffic, and transactions beside it if this pair has them. */
    private <T> Optional<T> withTransactions(int seconds, Function<Transactions, T> work) {
        CompletableFuture<Sent> sending =
                Threads.start(() -> producers.steady(plan.recordsPerS(), LEAD_IN_S + seconds));
        Optional<T> commits = Optional.ofNullable(transactions).map(work);
        Futures.await(sending);
        awaitCopied();
        if (transactions != null && mirrors()) {
            transactions.awaitCopied();
        }
        return commits;
    }

    Lag lag() {
        return new LagRound(plan, standby, producers).measure();
    }

    void measureFirstCopy() {
        try (FirstCopy copy = new FirstCopy(sandbox, plan)) {
            CompletableFuture<Lag> measuring = Threads.start(this::lag);
            Threads.sleep(Duration.ofSeconds(LEAD_IN_S));
            copy.begin();
            figures.firstCopySeconds().add(copy.awaitEnd());
            figures.lagBesideFirstCopy().add(Futures.await(measuring));
            copy.checkAndDiscard();
        }
    }

    /** Timed from the order to go on until the standby's high watermarks are level. Empty without a mirror. */
    Optional<CatchUp> catchUp(int megabytes) {
        Mirror held = mirror;
        if (held == null) {
            producers.burst(plan.records(megabytes));
            return Optional.empty();
        }
        long copied = producers.sent();
        held.hold();
        Threads.sleep(QUIET);
        producers.burst(plan.records(megabytes));
        if (standby.records() != copied) {
            throw new Refusal(
                    contender + " copied records while it was held, so its catch-up cannot be timed; see its logs.");
        }
        Cpu before = cpu();
        long startNanos = System.nanoTime();
        held.release();
        awaitRecords(copied + 1);
        long firstNanos = System.nanoTime() - startNanos;
        awaitCopied();
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        return Optional.of(new CatchUp(megabytes / seconds, cpu().since(before, megabytes / 1e3), firstNanos / 1e6));
    }

    /** Groups commit at several distances behind the traffic. */
    void consume() {
        CompletableFuture<Sent> sending = Threads.start(() -> producers.steady(plan.recordsPerS(), Groups.SECONDS));
        groups.follow();
        Futures.await(sending);
        awaitCopied();
    }

    /** Refuses unless the writer, and any standby, holds every record where its answer said. */
    void checkCopy() {
        if (!producers.answers.areKeptBy(mirrors() ? List.of(writer, standby) : List.of(writer))
                || (transactions != null && !transactions.areKept(mirrors()))) {
            throw new Refusal("The records of %s differ from those sent, so its figures do not count; see %s."
                    .formatted(contender, sandbox.dir()));
        }
    }

    /** Frees only the segments that Kafka has rolled, so a run still needs room for most of what it writes. */
    void checkAndDiscard() {
        checkCopy();
        if (mirrors()) {
            standby.discard(contender.isMirrorMaker());
        }
        writer.discard(true);
        producers.answers.forget();
        Threads.sleep(DELETION);
    }

    List<Resumption> failOver() {
        groups.awaitSettled();
        sandbox.kill(Sandbox.EAST);
        Objects.requireNonNull(mirror).failOver();
        return groups.resumptions();
    }

    void delete() {
        close();
        sandbox.delete();
    }

    @Override
    public void close() {
        producers.close();
        if (transactions != null) {
            transactions.close();
        }
        writer.close();
        standby.close();
        if (mirror != null) {
            mirror.close();
        }
        sandbox.down();
    }

    private IntStream measured(Sent sent) {
        return IntStream.range(LEAD_IN_S * plan.recordsPerS(), sent.acknowledgedNanos().length);
    }

    private Cpu cpu() {
        return Cpu.of(sandbox, mirror == null ? List.of() : mirror.processes());
    }

    private void awaitCopied() {
        if (mirrors()) {
            awaitRecords(producers.sent());
        }
    }

    private void awaitRecords(long count) {
        Await.until(
                COPY_LIMIT,
                POLL,
                () -> standby.records() >= count,
                () -> "%s did not copy the records in time; see the logs in %s.".formatted(contender, sandbox.dir()));
    }
}
