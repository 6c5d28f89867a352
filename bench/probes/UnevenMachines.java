import io.twinlog.lab.sandbox.Cluster;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import io.twinlog.lab.sandbox.User;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Times writes, or a rejoin, on a sandbox with one slow broker. Stock producers write on a fixed schedule, and the partition of
 * rank n gets 1/n^skew of the first's rate. Each property below is set with -D. See journal/hot-logs-and-slow-followers.md.
 *
 * <pre>java -cp 'dist/target/twinlog/lib/*' -Dscene=rejoin bench/probes/UnevenMachines.java</pre>
 */
public final class UnevenMachines {
    /** steady, freeze (of a standby's broker, for 6 s), narrow (a line of 0.3 of the rate) or rejoin. */
    private static final String SCENE = System.getProperty("scene", "steady");

    private static final boolean STOCK = Boolean.getBoolean("stock");
    private static final int BROKERS = Integer.getInteger("brokers", 4);
    private static final int PARTITIONS = Integer.getInteger("partitions", 300);
    private static final int PRODUCERS = Integer.getInteger("producers", 40);
    private static final int RATE_MB = Integer.getInteger("rate", 70);
    private static final int RECORD_BYTES = Integer.getInteger("record", 5000);
    private static final double SKEW = Double.parseDouble(System.getProperty("skew", "1"));
    private static final int RTT_MS = Integer.getInteger("rtt", 60);
    private static final int WARM_SECONDS = Integer.getInteger("warm", 10);

    /** That are timed, or of the rejoin's backlog. */
    private static final int SECONDS = Integer.getInteger("seconds", 30);

    /** A follower's fetch then takes a round trip, about as long as on busy virtual machines. */
    private static final boolean FAR_FOLLOWERS = Boolean.getBoolean("far");

    /** NODE:FROZEN_S:AWAKE_S, and optionally :CORES for taskset. Such as east/102:0.1:0.1. */
    private static final String SLOW = System.getProperty("slow", "");

    private static final Pattern TOLD = Pattern.compile(
            "Flip step|Link changed|Link is waiting|slows its producers|is slow, so|was slow|does not answer|A spare replaces");

    private static final Recorder waitsMs = new Recorder(2);
    private static final LongAdder carried = new LongAdder();
    private static final LongAdder failed = new LongAdder();
    private static final List<Process> stutters = new ArrayList<>();

    public static void main(String[] args) throws Exception {
        System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "off");
        Sandbox box = Sandbox.up(Files.createTempDirectory("uneven"), options());
        String figures;
        try {
            String servers = STOCK ? box.east().direct() : box.clients();
            createTopic(box);
            IntStream.range(0, PRODUCERS).forEach(seed -> new Thread(() -> produce(box, servers, seed)).start());
            watch("warm", WARM_SECONDS);
            figures = switch (SCENE) {
                case "rejoin" -> rejoin(box);
                case "freeze" -> freeze(box);
                case "narrow" -> narrow(box);
                default -> steady(box);
            };
            tell(box);
        } catch (RuntimeException e) {
            figures = e.toString();
        } finally {
            stutters.forEach(Process::destroy);
            box.delete();
        }
        System.out.println(figures);
        System.exit(0);
    }

    private static SandboxOptions options() {
        SandboxOptions options = new SandboxOptions()
                .brokers(BROKERS)
                .rttMs(RTT_MS)
                .heap("2g")
                .fullSpeed(true)
                .basePort(Integer.getInteger("port", 16000))
                .setting("log.retention.check.interval.ms", "5000")
                .setting("log.initial.task.delay.ms", "1000")
                .setting("log.segment.delete.delay.ms", "1000");
        options = FAR_FOLLOWERS ? options.setting("inter.broker.listener.name", Node.PEER) : options;
        if (Boolean.getBoolean("secured")) {
            options = options.secured().setting("super.users", "User:CN=east;User:CN=west;User:" + User.OPERATOR.login());
        }
        return STOCK ? options.withoutAgent() : options;
    }

    private static void createTopic(Sandbox box) throws Exception {
        List<Integer> ids = box.east().brokers().stream().map(Node::id).toList();
        // The same in every run: the second broker follows the hottest partition.
        Map<Integer, List<Integer>> replicas = new HashMap<>();
        for (int index = 0; index < PARTITIONS; index++) {
            int step = index / BROKERS % (BROKERS - 1);
            replicas.put(
                    index,
                    List.of(
                            ids.get(index % BROKERS),
                            ids.get((index + 1 + step) % BROKERS),
                            ids.get((index + 1 + (step + 1) % (BROKERS - 1)) % BROKERS)));
        }
        Map<String, String> settings = Map.of(
                "min.insync.replicas", "2",
                "segment.bytes", System.getProperty("segment", "33554432"),
                "retention.ms", Integer.getInteger("retention", 90) + "000");
        try (Admin admin = Admin.create(box.clientSettings(User.OPERATOR, box.east().direct()))) {
            admin.createTopics(List.of(new NewTopic("t", replicas).configs(settings)))
                    .all()
                    .get();
        }
        if (!STOCK) {
            box.awaitProtected(Sandbox.WEST);
        }
    }

    private static void produce(Sandbox box, String servers, int seed) {
        Map<String, Object> settings = new HashMap<>(box.clientSettings(servers));
        settings.putAll(Map.of("batch.size", Integer.getInteger("batch", 256_000), "buffer.memory", 256 << 20));
        var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
        double[] shares = new double[PARTITIONS];
        Arrays.setAll(shares, rank -> (rank == 0 ? 0 : shares[rank - 1]) + Math.pow(rank + 1, -SKEW));
        Random random = new Random(seed);
        byte[] value = new byte[RECORD_BYTES];
        random.nextBytes(value);
        producer.partitionsFor("t");
        long gapNanos = 1000L * RECORD_BYTES * PRODUCERS / RATE_MB;
        for (long due = System.nanoTime(); ; due += gapNanos) {
            if (due - System.nanoTime() > 0) {
                LockSupport.parkNanos(Math.max(due - System.nanoTime(), 1_000_000));
            }
            long dueNanos = due;
            int partition = -Arrays.binarySearch(shares, random.nextDouble() * shares[PARTITIONS - 1]) - 1;
            producer.send(new ProducerRecord<>("t", partition, null, value), (sent, failure) -> {
                (failure == null ? carried : failed).add(failure == null ? RECORD_BYTES : 1);
                waitsMs.recordValue(Math.max(0, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - dueNanos)));
            });
        }
    }

    private static void slowDown(Sandbox box) throws Exception {
        if (!SLOW.isEmpty()) {
            String[] parts = SLOW.split(":");
            String pid = String.valueOf(box.pid(parts[0]).orElseThrow());
            if (parts.length > 3) {
                new ProcessBuilder("taskset", "-apc", parts[3], pid).start().waitFor();
            }
            String loop = "trap 'kill -CONT $0; exit' TERM; while kill -STOP $0; do sleep $1; kill -CONT $0; sleep $2; done";
            stutters.add(new ProcessBuilder("sh", "-c", loop, pid, parts[1], parts[2]).start());
        }
    }

    private static String steady(Sandbox box) throws Exception {
        slowDown(box);
        watch("settling", 5);
        double writer = cpuSeconds(box, box.east());
        double standby = cpuSeconds(box, box.west());
        return watch("steady", SECONDS) + " writer_cores=%.1f standby_cores=%.1f".formatted(
                (cpuSeconds(box, box.east()) - writer) / SECONDS, (cpuSeconds(box, box.west()) - standby) / SECONDS);
    }

    private static double cpuSeconds(Sandbox box, Cluster cluster) {
        return cluster.brokers().stream()
                .flatMap(node -> ProcessHandle.of(box.pid(node.name()).orElseThrow()).stream())
                .mapToDouble(process -> process.info().totalCpuDuration().orElseThrow().toMillis() / 1e3)
                .sum();
    }

    private static String narrow(Sandbox box) throws Exception {
        box.slow(Sandbox.EAST, Sandbox.WEST, RATE_MB * 300_000L);
        return watch("narrow", SECONDS);
    }

    private static String freeze(Sandbox box) throws Exception {
        box.pause("west/202");
        System.out.println(watch("frozen", 6));
        box.resume("west/202");
        return watch("woken", 10);
    }

    private static String rejoin(Sandbox box) throws Exception {
        box.kill(Sandbox.EAST);
        box.twinlog(Sandbox.WEST, "failover");
        long opened = System.nanoTime();
        box.start(Sandbox.EAST);
        TimeUnit.NANOSECONDS.sleep(opened + TimeUnit.SECONDS.toNanos(SECONDS) - System.nanoTime());
        slowDown(box);
        take("away", opened);
        long began = System.nanoTime();
        Thread rejoining = new Thread(() -> box.run(Sandbox.EAST, "rejoin"));
        rejoining.start();
        long limit = Duration.ofSeconds(Integer.getInteger("limit", 90)).toNanos();
        while (System.nanoTime() - began < limit && lines(box.east().brokers()).noneMatch(UnevenMachines::isLevel)) {
            TimeUnit.MILLISECONDS.sleep(250);
        }
        return take("rejoining", began) + " rejoin_s=%.1f".formatted((System.nanoTime() - began) / 1e9);
    }

    private static boolean isLevel(String line) {
        return line.contains("generation=2") && line.contains("protection=LEVEL ");
    }

    private static String watch(String name, int seconds) throws InterruptedException {
        take(name, 0);
        long began = System.nanoTime();
        TimeUnit.SECONDS.sleep(seconds);
        return take(name, began);
    }

    private static String take(String name, long sinceNanos) {
        Histogram waits = waitsMs.getIntervalHistogram();
        return "%s: mb_s=%.1f p50_ms=%d p90_ms=%d p99_ms=%d longest_ms=%d failed=%d"
                .formatted(
                        name,
                        carried.sumThenReset() * 1e3 / (System.nanoTime() - sinceNanos),
                        waits.getValueAtPercentile(50),
                        waits.getValueAtPercentile(90),
                        waits.getValueAtPercentile(99),
                        waits.getMaxValue(),
                        failed.sum());
    }

    private static Stream<String> lines(List<Node> nodes) throws Exception {
        List<String> told = new ArrayList<>();
        for (Node node : nodes) {
            Files.readAllLines(node.output()).stream()
                    .filter(TOLD.asPredicate())
                    .map(line -> line.substring(15, 22) + " " + node.id()
                            + line.substring(30).replaceAll("link=main |term=\\S+ arming=\\S+ | version=.*| \\(io.*", ""))
                    .map(line -> line + " ")
                    .forEach(told::add);
        }
        return told.stream();
    }

    private static void tell(Sandbox box) throws Exception {
        List<Node> nodes = new ArrayList<>(box.east().nodes());
        nodes.addAll(box.west().nodes());
        lines(nodes).sorted().forEach(System.out::println);
    }
}
