package io.twinlog.cli;

import io.twinlog.client.Dialer;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Envelope;
import io.twinlog.core.call.Operator.Progress;
import io.twinlog.core.call.Operator.StartFlip;
import io.twinlog.core.call.Reply;
import io.twinlog.core.call.Store;
import io.twinlog.core.report.FlipReport;
import io.twinlog.core.store.Json;
import io.twinlog.core.store.Packet;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.DescribeClusterRequest;
import org.apache.kafka.common.requests.DescribeClusterResponse;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The command's start is part of every flip's time, and most of it is loading three libraries. This loads Kafka's and
 * Jackson's classes while the main thread reads the arguments.
 */
final class Warmup {
    private static volatile CompletableFuture<?> done = CompletableFuture.completedFuture(Done.DONE);

    private static volatile @Nullable Long launchNanos;

    private Warmup() {}

    static void start() {
        // It complains if two threads initialize it at once.
        LoggerFactory.getILoggerFactory();
        Executor ownThread = work -> new Thread(work, "warmup").start();
        done = CompletableFuture.allOf(
                CompletableFuture.runAsync(Warmup::findLaunch, ownThread),
                CompletableFuture.runAsync(Warmup::loadKafka, ownThread),
                CompletableFuture.runAsync(Warmup::loadJackson, ownThread).thenRun(Warmup::loadLinks));
    }

    /** Comes before any other use of those libraries, since classes that initialize each other could deadlock. */
    static void await() {
        done.join();
    }

    /** How long this process had run by then; 0 if the command has no process of its own. */
    static long millisBefore(long nanos) {
        Long launch = launchNanos;
        return launch == null ? 0 : (nanos - launch) / 1_000_000;
    }

    private static void findLaunch() {
        long uptimeMs = ManagementFactory.getRuntimeMXBean().getUptime();
        launchNanos = System.nanoTime() - uptimeMs * 1_000_000;
    }

    private static void loadKafka() {
        Dialer.of(Map::of).channelBuilder().close();
        ApiVersionsRequest greeting = new ApiVersionsRequest.Builder().build();
        greeting.serialize();
        ApiVersionsResponseData versions = new ApiVersionsResponseData();
        versions.apiKeys().add(new ApiVersionsResponseData.ApiVersion());
        ApiVersionsResponse.parse(MessageUtil.toByteBufferAccessor(versions, greeting.version()), greeting.version());
        new DescribeClusterRequest(new DescribeClusterRequestData(), (short) 1).serialize();
        DescribeClusterResponse.parse(
                MessageUtil.toByteBufferAccessor(new DescribeClusterResponseData(), (short) 1), (short) 1);
    }

    private static void loadJackson() {
        StartFlip call = new StartFlip("", FlipReport.Kind.FAILOVER, true, 0, false);
        Packet.write(Envelope.of(call, Duration.ZERO, null));
        Reply reply = Packet.read(Packet.write(Reply.of(new Progress("", 0, "", null))), Reply.class);
        reply.open(call);
    }

    /** A flip first reads the links. */
    private static void loadLinks() {
        Json.prepare(Json.BINARY, Store.Links.class);
    }
}
