package io.twinlog.agent.mirror;

import io.twinlog.agent.broker.Broker;
import io.twinlog.client.Endpoint;
import io.twinlog.core.Call;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** The clock, threads and network of the broker that is running. {@link SimLoader} leads the agent's calls here. */
@SuppressWarnings("UnusedVariable")
public final class SimEdges {
    static final Time TIME = new Time() {
        @Override
        public long milliseconds() {
            return wallMillis;
        }

        @Override
        public long nanoseconds() {
            return nanoTime();
        }

        @Override
        public void sleep(long millis) {
            wallMillis += millis;
        }
    };

    static long wallMillis;
    static SimBroker running;
    static boolean lineIsCut;

    private SimEdges() {}

    public static long nanoTime() {
        return TimeUnit.MILLISECONDS.toNanos(wallMillis);
    }

    /** Never the same twice, so that a batch's timestamp names it. */
    public static long currentTimeMillis() {
        return ++wallMillis;
    }

    /** Followers fetch while a leader waits for them. */
    public static void parkNanos(long nanos) {
        wallMillis += 700;
        running.cluster.brokers.forEach(SimBroker::follow);
    }

    public static boolean isAnswering() {
        return !lineIsCut;
    }

    public static int protocolWith(Link link) {
        return ProtocolVersion.LATEST;
    }

    public static Map<Long, Integer> commitsToComplete(Link link, UnifiedLog log) {
        return Map.of();
    }

    public static MetadataResponse metadata(Broker broker, LinkSpec link, Set<String> topics) {
        return peer().metadata();
    }

    public static <R> R call(Broker broker, LinkSpec link, Endpoint to, Call<R> call) {
        return peer().brokers.get(to.port() - 1).serve(call);
    }

    public static <R> CompletableFuture<R> call(Address to, Call<R> call, Duration timeout) {
        return CompletableFuture.supplyAsync(
                () -> to instanceof Address.Controller
                        ? running.cluster.control(call)
                        : (to instanceof Address.Broker own
                                        ? running.cluster.brokers.get(own.id() - 1)
                                        : peer().anyBroker())
                                .serve(call),
                workers());
    }

    private static SimCluster peer() {
        if (lineIsCut) {
            throw new NoAnswer("the line is cut");
        }
        return running.cluster.peer;
    }

    public static void repeat(String name, Duration pause, Runnable task) {
        running.chores.add(task);
    }

    public static Executor workers() {
        return Runnable::run;
    }

    public static ExecutorService pool(String name, int threads) {
        return new AbstractExecutorService() {
            @Override
            public void execute(Runnable task) {
                task.run();
            }

            @Override
            public void shutdown() {}

            @Override
            public List<Runnable> shutdownNow() {
                return List.of();
            }

            @Override
            public boolean isShutdown() {
                return false;
            }

            @Override
            public boolean isTerminated() {
                return false;
            }

            @Override
            public boolean awaitTermination(long timeout, TimeUnit unit) {
                return true;
            }
        };
    }
}
