package io.twinlog.agent.status;

import io.twinlog.core.waits.BrokerWaits;
import io.twinlog.core.waits.Histogram;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How many of this machine's TCP segments were sent again lately. Only Linux says. */
final class TcpCounters {

    private static final long FEWEST_SEGMENTS = 1000;

    private record Segments(long sent, long resent) {}

    private final Deque<Segments> ends = new ArrayDeque<>();
    private volatile BrokerWaits.@Nullable Tcp recent;

    BrokerWaits.@Nullable Tcp recent() {
        return recent;
    }

    /** One thread calls it. */
    void endSlice() {
        try {
            List<List<String>> table = Files.readAllLines(Path.of("/proc/net/snmp")).stream()
                    .filter(line -> line.startsWith("Tcp:"))
                    .map(line -> List.of(line.split(" ", -1)))
                    .toList();
            ends.add(new Segments(column(table, "OutSegs"), column(table, "RetransSegs")));
            Segments first = ends.size() > Histogram.SLICES ? ends.removeFirst() : ends.getFirst();
            long sent = ends.getLast().sent() - first.sent();
            long resent = ends.getLast().resent() - first.resent();
            String control = Files.readAllLines(Path.of("/proc/sys/net/ipv4/tcp_congestion_control"))
                    .get(0);
            recent = sent < FEWEST_SEGMENTS ? null : new BrokerWaits.Tcp(100.0 * resent / sent, control);
        } catch (IOException | NumberFormatException | IndexOutOfBoundsException e) {
            recent = null;
        }
    }

    private static long column(List<List<String>> table, String name) {
        return Long.parseLong(table.get(1).get(table.get(0).indexOf(name)));
    }
}
