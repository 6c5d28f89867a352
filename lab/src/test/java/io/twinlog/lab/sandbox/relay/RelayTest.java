package io.twinlog.lab.sandbox.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.channels.ServerSocketChannel;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** A caller at east and a callee at west, with one relay thread between them. */
class RelayTest {
    private static final int PATIENCE_MS = 30_000;
    private static final int SILENCE_MS = 200;

    private final Conditions conditions = new Conditions();
    private Loop loop;
    private ServerSocketChannel entrance;
    private ServerSocket server;
    private Socket caller;
    private Socket callee;

    @BeforeEach
    void connect() throws IOException {
        server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
        server.setSoTimeout(PATIENCE_MS);
        entrance = ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        loop = new Loop(conditions);
        loop.listen(entrance, new Route("east", "west", "west/201", server.getLocalPort()));
        Thread thread = new Thread(loop);
        thread.setDaemon(true);
        thread.start();
        caller = call();
        callee = server.accept();
    }

    @AfterEach
    void close() throws IOException {
        caller.close();
        callee.close();
        server.close();
        entrance.close();
    }

    @Test
    void carriesMoreThanItsWindowInOrderAndThenTheEnd() throws IOException {
        change(() -> conditions.line("east", "west").delayNanos = 5_000_000);
        byte[] sent = new byte[40 << 20];
        new Random(1).nextBytes(sent);
        CompletableFuture.runAsync(() -> {
            try (var out = caller.getOutputStream()) {
                out.write(sent);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });

        callee.setSoTimeout(PATIENCE_MS);
        assertThat(Arrays.mismatch(callee.getInputStream().readAllBytes(), sent))
                .isEqualTo(-1);
    }

    @Test
    void deliversNoSoonerThanTheDelayAndTheRateAllow() throws IOException {
        change(() -> {
            conditions.line("east", "west").delayNanos = 100_000_000;
            conditions.line("east", "west").bytesPerSecond = 100_000;
        });
        long startNanos = System.nanoTime();

        caller.getOutputStream().write(new byte[20_000]);

        assertThat(callee.getInputStream().readNBytes(20_000)).hasSize(20_000);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofMillis(300));
    }

    @Test
    void aOneWayCutHoldsOneDirectionUntilItHeals() throws IOException {
        change(() -> conditions.line("west", "east").cut = true);

        caller.getOutputStream().write(1);
        callee.getOutputStream().write(2);

        assertThat(next(callee)).isEqualTo(1);
        assertSilent(caller);
        change(() -> conditions.heal("west"));
        assertThat(next(caller)).isEqualTo(2);
    }

    @Test
    void aStallHoldsOneDirectionOfOneBusyConnectionAndEndsByItself() throws IOException {
        try (Socket second = call();
                Socket secondCallee = server.accept()) {
            assertThat(conditions.stall("west/201", "east", 1, 0)).isZero();
            long startNanos;
            int busy;
            do {
                callee.getOutputStream().write(1);
                assertThat(next(caller)).isEqualTo(1);
                startNanos = System.nanoTime();
                busy = conditions.stall("west/201", "east", 400_000_000, 0);
            } while (busy == 0);
            callee.getOutputStream().write(2);
            assertThat(next(caller)).isEqualTo(2);
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofMillis(400));

            assertThat(conditions.stall("west", "east", Duration.ofHours(1).toNanos(), 0))
                    .isLessThan(2);
            caller.getOutputStream().write(3);
            secondCallee.getOutputStream().write(4);
            assertThat(next(callee)).isEqualTo(3);
            assertThat(next(second)).isEqualTo(4);
        }
    }

    @Test
    void isolationHidesThatTheOtherSideHasGone() throws IOException {
        change(() -> conditions.isolateSite("west"));

        callee.close();

        assertSilent(caller);
        change(() -> conditions.heal("west"));
        assertThat(next(caller)).isEqualTo(-1);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void anIsolatedNodeCannotCallOutThoughItsNeighbourCan() throws IOException {
        change(() -> conditions.isolateNode(
                "east/102", ProcessHandle.current().parent().orElseThrow().pid()));
        caller.getOutputStream().write(1);
        assertThat(next(callee)).isEqualTo(1);

        change(() -> conditions.isolateNode("east/101", ProcessHandle.current().pid()));
        caller.getOutputStream().write(2);

        assertSilent(callee);
    }

    @Test
    void aRefusedConnectionEndsAtTheCaller() throws IOException {
        server.close();

        try (Socket second = call()) {
            assertThat(next(second)).isEqualTo(-1);
        }
    }

    private Socket call() throws IOException {
        return new Socket(InetAddress.getLoopbackAddress(), entrance.socket().getLocalPort());
    }

    private void change(Runnable change) {
        change.run();
        conditions.changed();
        loop.wake();
    }

    private static int next(Socket socket) throws IOException {
        socket.setSoTimeout(PATIENCE_MS);
        return socket.getInputStream().read();
    }

    private static void assertSilent(Socket socket) throws IOException {
        socket.setSoTimeout(SILENCE_MS);
        assertThatThrownBy(() -> socket.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);
    }
}
