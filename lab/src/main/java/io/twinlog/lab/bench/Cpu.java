package io.twinlog.lab.bench;

import io.twinlog.core.Refusal;
import io.twinlog.lab.sandbox.Cluster;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import java.util.List;

/**
 * User and system CPU of a pair's processes. The relay and the clients are left out.
 *
 * @param mirror the MirrorMaker worker, or the witness
 */
public record Cpu(double writer, double standby, double mirror) {
    /** Seconds since the processes started. */
    static Cpu of(Sandbox sandbox, List<String> mirrorProcesses) {
        return new Cpu(
                seconds(sandbox, names(sandbox.east())),
                seconds(sandbox, names(sandbox.west())),
                seconds(sandbox, mirrorProcesses));
    }

    /** The use since an earlier reading, for each unit of work or time. */
    Cpu since(Cpu before, double units) {
        return new Cpu(
                (writer - before.writer) / units, (standby - before.standby) / units, (mirror - before.mirror) / units);
    }

    double total() {
        return writer + standby + mirror;
    }

    private static List<String> names(Cluster cluster) {
        return cluster.nodes().stream()
                .filter(node -> node.cluster().equals(cluster.name()))
                .map(Node::name)
                .toList();
    }

    private static double seconds(Sandbox sandbox, List<String> targets) {
        return targets.stream()
                .mapToDouble(target -> ProcessHandle.of(sandbox.pid(target).orElse(-1))
                                .flatMap(process -> process.info().totalCpuDuration())
                                .orElseThrow(() ->
                                        new Refusal(target + " has stopped; see its log in " + sandbox.dir() + "."))
                                .toMillis()
                        / 1e3)
                .sum();
    }
}
