package io.twinlog.lab.drill.sample;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** The counters that Linux keeps of this machine and of one program on it. Times are in ticks of a core. */
public final class Linux {
    public static final int TICKS_A_SECOND = 100;
    public static final String BUSY = "busy";
    public static final String DISK = "disk";
    public static final String STOLEN = "stolen";
    public static final String IDLE = "idle";
    public static final String PROGRAM = "program";
    public static final String IN_KB = "in_kb";
    public static final String OUT_KB = "out_kb";
    public static final String SEGMENTS = "segments";
    public static final String RESENT = "resent";
    public static final String WRITTEN_KB = "written_kb";

    /** Followed by a thread's name, without its numbers. */
    public static final String THREAD = "thread ";

    private static final Path PROC = Path.of("/proc");
    private static final Pattern NUMBERS = Pattern.compile("[-#]?\\d+$|\\d+(?=-)|#");

    private Linux() {}

    static boolean present() {
        return Files.isReadable(PROC.resolve("stat"));
    }

    static Counters machine(Supplier<OptionalLong> program) {
        return () -> {
            Map<String, Long> counters = new HashMap<>();
            long[] cpu = numbers(row("stat", "cpu "));
            counters.put(BUSY, cpu[0] + cpu[1] + cpu[2] + cpu[5] + cpu[6]);
            counters.putAll(Map.of(IDLE, cpu[3], DISK, cpu[4], STOLEN, cpu[7]));
            counters.put(WRITTEN_KB, numbers(row("vmstat", "pgpgout "))[0]);
            long[] tcp = numbers(row("net/snmp", "Tcp: "));
            counters.putAll(Map.of(SEGMENTS, tcp[10], RESENT, tcp[11]));
            // The busiest interface, since tunnels and bonds carry the same bytes twice.
            for (String line : Files.readAllLines(PROC.resolve("net/dev"))) {
                String[] halves = line.strip().split(":", 2);
                if (halves.length == 2 && !halves[0].equals("lo")) {
                    counters.merge(IN_KB, numbers(halves[1])[0] / 1_000, Math::max);
                    counters.merge(OUT_KB, numbers(halves[1])[8] / 1_000, Math::max);
                }
            }
            program.get().ifPresent(pid -> addTask(PROC.resolve(String.valueOf(pid)), false, counters));
            return counters;
        };
    }

    static Counters threads(Supplier<OptionalLong> program) {
        return () -> {
            Map<String, Long> counters = new HashMap<>();
            long pid = program.get().orElseThrow(() -> new IOException("The program is not running"));
            try (DirectoryStream<Path> tasks = Files.newDirectoryStream(PROC.resolve(pid + "/task"))) {
                tasks.forEach(task -> addTask(task, true, counters));
            } catch (DirectoryIteratorException ended) {
                throw ended.getCause();
            }
            return counters;
        };
    }

    private static void addTask(Path folder, boolean thread, Map<String, Long> counters) {
        String stat;
        try {
            stat = Files.readString(folder.resolve("stat"));
        } catch (IOException ended) {
            return;
        }
        int nameEnd = stat.lastIndexOf(')');
        String[] fields = stat.substring(nameEnd + 2).split(" ", 14);
        String name = thread
                ? THREAD
                        + NUMBERS.matcher(stat.substring(stat.indexOf('(') + 1, nameEnd))
                                .replaceAll("")
                : PROGRAM;
        counters.put(name + Sample.OF + folder.getFileName(), Long.parseLong(fields[11]) + Long.parseLong(fields[12]));
    }

    /** What follows the label in the last line that has it. */
    private static String row(String file, String label) throws IOException {
        List<String> lines = Files.readAllLines(PROC.resolve(file));
        return lines.stream()
                .filter(line -> line.startsWith(label))
                .reduce((earlier, later) -> later)
                .orElseThrow(() -> new IOException("/proc/" + file + " has no " + label))
                .substring(label.length());
    }

    private static long[] numbers(String text) {
        return Arrays.stream(text.strip().split(" +"))
                .mapToLong(Long::parseLong)
                .toArray();
    }
}
