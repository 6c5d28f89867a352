import java.lang.management.ManagementFactory;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A Java agent that keeps some of its JVM's threads suspended, as a starved machine would. Needs Java 17. */
public final class Jitter {
    private static final long SHORTEST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    /** A JVM with fewer threads is held up less often, or it would hardly start. */
    private static final int USUAL_THREADS = 80;

    private Jitter() {}

    /** @param arguments how many threads at a time, a comma, and the longest suspension in milliseconds */
    public static void premain(String arguments) {
        // A debugger suspends threads by the same means, and each would undo the other's work.
        if (ManagementFactory.getRuntimeMXBean().getInputArguments().toString().contains("-agentlib:jdwp")) {
            return;
        }
        String[] numbers = arguments.split(",");
        long longestNanos = TimeUnit.MILLISECONDS.toNanos(Long.parseLong(numbers[1]));
        ThreadGroup victims = Thread.currentThread().getThreadGroup();
        for (int i = 0; i < Integer.parseInt(numbers[0]); i++) {
            Thread thread = new Thread(victims.getParent(), () -> holdUp(victims, longestNanos), "jitter");
            thread.setDaemon(true);
            thread.start();
        }
    }

    @SuppressWarnings("removal")
    private static void holdUp(ThreadGroup victims, double longestNanos) {
        SplittableRandom random = new SplittableRandom();
        Thread[] threads = new Thread[4096];
        while (true) {
            LockSupport.parkNanos(SHORTEST_NANOS);
            int count = victims.enumerate(threads);
            int chosen = random.nextInt(Math.max(count, USUAL_THREADS));
            long nanos = (long) (SHORTEST_NANOS * Math.pow(longestNanos / SHORTEST_NANOS, random.nextDouble()));
            if (chosen < count) {
                threads[chosen].suspend();
            }
            LockSupport.parkNanos(nanos);
            if (chosen < count) {
                threads[chosen].resume();
            }
        }
    }
}
