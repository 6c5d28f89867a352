package io.twinlog.lab.sandbox.relay;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.ServerSocketChannel;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.List;

/**
 * The process that stands for the network between a sandbox's sites. It listens and connects on
 * loopback only, and takes its orders from {@link RelayControl}, one line each.
 */
public final class Relay {
    private static final int MOST_THREADS = 8;
    private static final int BACKLOG = 1024;
    private static final int ORDER_TIMEOUT_MS = 5_000;

    private final Conditions conditions = new Conditions();
    private final List<Loop> loops = new ArrayList<>();
    private int routes;

    private Relay() throws IOException {
        for (int i = 0; i < Math.min(MOST_THREADS, Runtime.getRuntime().availableProcessors()); i++) {
            Loop loop = new Loop(conditions);
            loops.add(loop);
            new Thread(loop, "relay-" + i).start();
        }
    }

    /** Takes the control port as its only argument. */
    public static void main(String[] args) throws IOException {
        // A relay with a dead thread would look like a fault that nobody asked for.
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
            error.printStackTrace();
            System.exit(1);
        });
        Relay relay = new Relay();
        try (ServerSocket control =
                new ServerSocket(Integer.parseInt(args[0]), BACKLOG, InetAddress.getLoopbackAddress())) {
            while (true) {
                try (Socket socket = control.accept()) {
                    relay.serve(socket);
                } catch (IOException e) {
                    System.err.println("Lost a control connection: " + e);
                }
            }
        }
    }

    private void serve(Socket socket) throws IOException {
        socket.setSoTimeout(ORDER_TIMEOUT_MS);
        String order = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
        if (order == null) {
            return;
        }
        String answer;
        try {
            answer = obey(order.split(" "));
            conditions.changed();
            loops.forEach(Loop::wake);
        } catch (IOException | RuntimeException e) {
            answer = RelayControl.REFUSED + e.getMessage();
        }
        System.out.println(LocalTime.now() + " " + order + ": " + answer);
        socket.getOutputStream().write(answer.getBytes(UTF_8));
    }

    private String obey(String[] words) throws IOException {
        switch (words[0]) {
            case "route" ->
                listen(Integer.parseInt(words[1]), new Route(words[2], words[3], words[4], Integer.parseInt(words[5])));
            case "cut" -> conditions.line(words[1], words[2]).cut = true;
            case "delay" -> conditions.line(words[1], words[2]).delayNanos = Long.parseLong(words[3]);
            case "rate" -> conditions.line(words[1], words[2]).bytesPerSecond = Long.parseLong(words[3]);
            case "stall" -> {
                return String.valueOf(
                        conditions.stall(words[1], words[2], Long.parseLong(words[3]), Integer.parseInt(words[4])));
            }
            case "isolate-site" -> conditions.isolateSite(words[1]);
            case "isolate-node" -> {
                if (!SocketOwners.supported()) {
                    throw new IOException("isolating one node needs Linux, so isolate its whole site");
                }
                conditions.isolateNode(words[1], Long.parseLong(words[2]));
            }
            case "restarted" -> {
                if (conditions.isIsolated(words[1])) {
                    conditions.isolateNode(words[1], Long.parseLong(words[2]));
                }
            }
            case "heal" -> conditions.heal(words[1]);
            default -> throw new IOException("unknown order " + words[0]);
        }
        return "done";
    }

    private void listen(int port, Route route) throws IOException {
        ServerSocketChannel server =
                ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), BACKLOG);
        loops.get(routes++ % loops.size()).listen(server, route);
    }
}
