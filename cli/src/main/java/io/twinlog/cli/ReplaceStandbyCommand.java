package io.twinlog.cli;

import io.twinlog.core.call.Operator.LinkInfo;
import io.twinlog.core.call.Operator.ReplaceStandby;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "replace-standby",
        description = "On the writer: give the link to a cluster that was installed again. Writes go on meanwhile.",
        footer = "  twinlog link replace-standby --bootstrap-server east-1:9092")
final class ReplaceStandbyCommand extends ClusterCommand {
    @Option(
            names = "--standby",
            paramLabel = "HOST:PORT,...",
            description = "Where this cluster's brokers reach the new standby, if not where the old one was.")
    @Nullable
    Addresses standby;

    @Option(
            names = "--writer",
            paramLabel = "HOST:PORT,...",
            description = "Where the standby's brokers reach this cluster, if not at --bootstrap-server.")
    @Nullable
    Addresses writer;

    @Option(
            names = "--standby-witness",
            paramLabel = "URL",
            description = "Where the new standby reaches the witness, if not where the old one did.")
    @Nullable
    String standbyWitness;

    @Option(
            names = "--vouch-peer-dead",
            description =
                    "If the new standby has another cluster ID or other addresses: your word that the old one will never return.")
    boolean vouchPeerDead;

    @Option(
            names = "--vouch-producers-restarted",
            description =
                    "Your word that no producer runs with an ID that the standby issued before it was first linked.")
    boolean producersRestarted;

    @Override
    protected void run(Remote cluster) {
        LinkInfo info = cluster.order(new ReplaceStandby(
                options.link(),
                standby == null ? null : standby.list(),
                Objects.requireNonNullElse(writer, options.bootstrap).list(),
                standbyWitness,
                vouchPeerDead,
                producersRestarted));
        output.result(
                LinkText.json(info, cluster),
                () -> LinkText.of(info, cluster)
                        + "The other cluster has the link. 'twinlog rejoin' there returns when it is promotable.");
    }
}
