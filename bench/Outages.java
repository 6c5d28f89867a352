import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;

import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Files;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * The longest gap between one producer's acknowledgements in each kind of outage, on 2 x 3 brokers 60 ms apart.
 *
 * <pre>java -cp 'dist/target/twinlog/lib/*:dist/target/twinlog/kafka/*' bench/Outages.java</pre>
 */
public final class Outages {
    private static final AtomicLong LAST_NANOS = new AtomicLong();
    private static final AtomicLong LONGEST_NANOS = new AtomicLong();

    public static void main(String[] arguments) throws Exception {
        Sandbox sandbox = Sandbox.up(Files.createTempDirectory("outages"), SandboxOptions.asynchronous().rttMs(60));
        try {
            write(sandbox);
            Thread.sleep(10_000);
            for (String to : new String[] {WEST, EAST, WEST, EAST}) {
                measure("switchover_gap_ms", () -> {
                    sandbox.twinlog(to, "switchover");
                    long start = System.nanoTime();
                    sandbox.twinlog(Sandbox.other(to), "rejoin");
                    System.out.println("rejoin_command_ms " + (System.nanoTime() - start) / 1_000_000);
                });
            }
            loseRegion(sandbox, EAST, "4s");
            measure("lone_restart_gap_ms", () -> {
                sandbox.kill(WEST);
                sandbox.start(WEST);
            });
            sandbox.start(EAST);
            sandbox.twinlog(EAST, "rejoin");
            loseRegion(sandbox, WEST, "2s");
        } finally {
            sandbox.delete();
        }
        System.exit(0);
    }

    /** A release without automatic failover gets the command at the moment of death. */
    private static void loseRegion(Sandbox sandbox, String writer, String lease) throws InterruptedException {
        boolean automatic = sandbox.run(writer, "link", "alter", "--auto-failover=on", "--max-loss=1m", "--lease=" + lease)
                        .exitCode()
                == 0;
        Thread.sleep(8000);
        measure(automatic ? "automatic_" + lease + "_gap_ms" : "ordered_gap_ms", () -> {
            sandbox.kill(writer);
            if (!automatic) {
                sandbox.twinlog(Sandbox.other(writer), "failover");
            }
        });
    }

    private static void measure(String name, Runnable outage) throws InterruptedException {
        LONGEST_NANOS.set(0);
        outage.run();
        do {
            Thread.sleep(3000);
        } while (System.nanoTime() - LAST_NANOS.get() > 500_000_000);
        System.out.println(name + " " + LONGEST_NANOS.get() / 1_000_000);
    }

    private static void write(Sandbox sandbox) {
        Map<String, Object> settings = sandbox.clientSettings(sandbox.clients());
        settings.putAll(Map.of("linger.ms", "0", "reconnect.backoff.max.ms", "100", "retry.backoff.max.ms", "100"));
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        new Thread(() -> {
                    while (true) {
                        producer.send(new ProducerRecord<>("outages", "x"), (stored, failure) -> {
                            long now = System.nanoTime();
                            if (failure == null) {
                                LONGEST_NANOS.accumulateAndGet(now - LAST_NANOS.getAndSet(now), Math::max);
                            }
                        });
                        LockSupport.parkNanos(10_000_000);
                    }
                })
                .start();
    }
}
