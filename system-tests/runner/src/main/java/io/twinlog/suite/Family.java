package io.twinlog.suite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The processes of one job: its descendants, and the nodes of its sandboxes, which outlive their parents. */
final class Family {
    private static final int TICKS_A_SECOND = 100;
    private static final int PAGES_A_MIB = 256;

    private final ProcessHandle first;
    private final String mark;
    private final Set<ProcessHandle> seen = new HashSet<>();
    private final Map<ProcessHandle, Long> ticksOfOrphans = new HashMap<>();
    private long ticksOfDescendants;
    private long peakPages;

    Family(ProcessHandle first, Path folder) {
        this.first = first;
        this.mark = "-Dtwinlog.sandbox=" + folder + "/";
    }

    /** Every process of the machine, with its command line. */
    static Map<ProcessHandle, String> everyone() {
        Map<ProcessHandle, String> all = new HashMap<>();
        ProcessHandle.allProcesses()
                .forEach(
                        process -> all.put(process, process.info().commandLine().orElse("")));
        return all;
    }

    /** Notes who belongs, and on Linux what they have used. */
    synchronized void look(Map<ProcessHandle, String> everyone) {
        List<ProcessHandle> tree =
                Stream.concat(Stream.of(first), first.descendants()).toList();
        seen.addAll(tree);
        everyone.forEach((process, commandLine) -> {
            if (commandLine.contains(mark) && !tree.contains(process)) {
                seen.add(process);
                ticksOfOrphans.merge(process, ticks(process), Math::max);
            }
        });
        seen.removeIf(process -> !process.isAlive());
        ticksOfDescendants = Math.max(
                ticksOfDescendants, tree.stream().mapToLong(Family::ticks).sum());
        peakPages =
                Math.max(peakPages, seen.stream().mapToLong(Family::ownPages).sum());
    }

    synchronized void kill() {
        look(everyone());
        first.destroyForcibly();
        seen.forEach(ProcessHandle::destroyForcibly);
    }

    synchronized Cost cost(long seconds) {
        long ticks = ticksOfDescendants
                + ticksOfOrphans.values().stream().mapToLong(Long::longValue).sum();
        return new Cost(seconds, ticks / TICKS_A_SECOND, peakPages / PAGES_A_MIB);
    }

    /** With those of the children that it has outlived. */
    private static long ticks(ProcessHandle process) {
        return fields(process, "stat").stream()
                .skip(11)
                .limit(4)
                .mapToLong(Long::parseLong)
                .sum();
    }

    private static long ownPages(ProcessHandle process) {
        List<String> pages = fields(process, "statm");
        return pages.size() < 3 ? 0 : Long.parseLong(pages.get(1)) - Long.parseLong(pages.get(2));
    }

    /** Those after the program's name, if the file has one. */
    private static List<String> fields(ProcessHandle process, String file) {
        try {
            String text = Files.readString(Path.of("/proc", String.valueOf(process.pid()), file));
            return List.of(text.substring(text.lastIndexOf(')') + 1).strip().split(" ", -1));
        } catch (IOException endedOrNotLinux) {
            return List.of();
        }
    }
}
