package io.twinlog.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Operator.LinkInfo;
import io.twinlog.core.call.Operator.ReplaceStandby;
import io.twinlog.core.link.Link;
import io.twinlog.core.store.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "replace-standby",
        description = "On the writer: give the link to a cluster that was installed again. Writes go on meanwhile.",
        footer = "  twinlog link replace-standby --bootstrap-server east-1:9092 --all-links")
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
                    "If the new standby has another cluster ID or other addresses, or was itself replaced: your word that the old one is gone.")
    boolean vouchPeerDead;

    @Option(
            names = "--vouch-producers-restarted",
            description =
                    "Your word that no producer runs with an ID that the standby issued before it was first linked.")
    boolean producersRestarted;

    @Option(names = "--all-links", description = "Give it every link. It serves no application until it has them all.")
    boolean allLinks;

    @Override
    protected void run(Remote cluster) {
        if (allLinks) {
            replaceAll(cluster);
            return;
        }
        LinkInfo info = replace(cluster, options.link());
        output.result(
                LinkText.json(info, cluster),
                () -> LinkText.of(info, cluster)
                        + "The other cluster has the link. 'twinlog rejoin' there returns when it is promotable.");
    }

    /** One after the other, since each is checked against those before it. A refusal holds up no other link. */
    private void replaceAll(Remote cluster) {
        options.checkNoLink();
        ObjectNode json = Json.TEXT.createObjectNode().put("cluster_name", cluster.name());
        ArrayNode links = json.putArray("links");
        List<String> done = new ArrayList<>();
        List<String> failed = new ArrayList<>();
        for (Link link : RegionFlip.links(cluster)) {
            try {
                links.add(LinkText.json(replace(cluster, link.name()), cluster));
                done.add("The other cluster has link '%s'.".formatted(link.name()));
            } catch (Refusal | NoAnswer e) {
                Twinlog.Failure failure = Twinlog.explain(e);
                links.addObject().put("link", link.name()).setAll(Json.TEXT.<ObjectNode>valueToTree(failure));
                failed.add("FAILED for link '%s': %s".formatted(link.name(), failure.error()));
            }
        }
        done.addAll(
                failed.isEmpty()
                        ? List.of("'twinlog rejoin --all-links' there returns when it is promotable.")
                        : failed);
        output.result(json, () -> String.join("\n", done));
        failIf(!failed.isEmpty());
    }

    private LinkInfo replace(Remote cluster, @Nullable String link) {
        return cluster.order(new ReplaceStandby(
                link,
                standby == null ? null : standby.list(),
                Objects.requireNonNullElse(writer, options.bootstrap).list(),
                standbyWitness,
                vouchPeerDead,
                producersRestarted));
    }
}
