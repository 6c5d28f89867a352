package io.twinlog.cli.quarantine;

import io.twinlog.cli.ClusterCommand;
import io.twinlog.cli.Confirmation;
import io.twinlog.cli.PeerOptions;
import io.twinlog.cli.Remote;
import io.twinlog.cli.Text;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.NoAnswer;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.Quarantined.Saved;
import io.twinlog.core.link.Link;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "replay",
        description = "Write chosen records to the writer again, once, with the header " + RangeReplay.HEADER + ".",
        footer = "  twinlog quarantine replay --bootstrap-server east-1:9092 --writer west-1:9092 --topic payments")
final class ReplayCommand extends ClusterCommand {
    @Mixin
    Selection selection;

    @Mixin
    Confirmation confirmation;

    @Option(
            names = "--writer",
            required = true,
            paramLabel = "HOST:PORT",
            split = ",",
            description = "The cluster that writes now.")
    List<String> writer;

    @Option(
            names = "--writer-command-config",
            paramLabel = "FILE",
            description = "Client settings for the writer, if not those of --command-config.")
    @Nullable
    Path writerConfig;

    @Mixin
    PeerOptions peerOptions;

    @Option(
            names = "--skip-peer",
            description = "Do not ask the other cluster what was replayed from it: your word that none of these was.")
    boolean skipPeer;

    @Option(names = "--all", description = "Every range.")
    boolean all;

    @Option(names = "--producer-id", paramLabel = "N", description = "Only this producer's records.")
    @Nullable
    Long producerId;

    @Option(
            names = "--transactions",
            split = ",",
            paramLabel = "OUTCOME",
            description =
                    "Also records of transactions that were committed, open or aborted here. Such a transaction's earlier records may lie before the cut, so it may not be whole.")
    Set<Outcome> transactions = new HashSet<>();

    @Option(names = "--dry-run", description = "Count the records and write nothing.")
    boolean dryRun;

    enum Outcome {
        COMMITTED,
        OPEN,
        ABORTED
    }

    private List<RangeReplay.Outcome> replay(Remote cluster, Replayer replayer, List<Saved> ranges) {
        List<Remote> peers = new ArrayList<>();
        try {
            replayer.learnFrom(cluster);
            for (Link link : skipPeer
                    ? List.<Link>of()
                    : cluster.ask(new Operator.ListLinks()).links()) {
                if (ranges.stream().anyMatch(saved -> mayHaveTwin(saved, link))) {
                    peers.add(
                            replayer.writer().clusterId().equals(link.spec().peerClusterId())
                                    ? options.connect(replayer.writer().brokers(), writerConfig)
                                    : peerOptions.connect(link.spec(), options));
                }
            }
            peers.forEach(peer -> learn(replayer, peer));
            return replayer.replay(ranges, this::chosen, new Progress(output, ranges.size()));
        } finally {
            peers.forEach(Remote::close);
        }
    }

    /** An old writer saves nothing until it rejoins, and its successor writes alone until then. */
    private static boolean mayHaveTwin(Saved saved, Link link) {
        boolean notBackYet = link.phase().writerSide()
                && link.generation() == saved.generation()
                && link.state().arming().grantsItself();
        return saved.link().equals(link.name()) && !notBackYet;
    }

    private static void learn(Replayer replayer, Remote peer) {
        try {
            replayer.learnFrom(peer);
        } catch (NoAnswer | Refusal e) {
            throw new Refusal(
                    "Nothing was written, since the other cluster may have replayed the same records and cannot be asked;"
                            + " give --peer-bootstrap-server, or --skip-peer if it has not. " + e.getMessage());
        }
    }

    private boolean chosen(LostRecord record) {
        return (producerId == null || producerId.equals(record.producerId()))
                && (record.transaction() == null
                        || transactions.contains(
                                Outcome.valueOf(record.transaction().toUpperCase(Locale.ROOT))));
    }

    @Override
    protected void run(Remote cluster) {
        selection.requireChoice(all);
        if (!dryRun) {
            confirmation.ask("Write the chosen records to the writer?");
        }
        try (Remote target = options.connect(writer, writerConfig);
                Replayer replayer = new Replayer(cluster, target.clientSettings(), dryRun)) {
            // Listed only now that an earlier replay is fenced.
            List<RangeReplay.Outcome> outcomes = replay(cluster, replayer, selection.of(cluster, options.link()));
            output.result(
                    Map.of("dry_run", dryRun, "ranges", outcomes),
                    () -> Text.table(
                            outcomes,
                            Integer.MAX_VALUE,
                            one -> List.of(
                                    one.id(), one.replayed(), one.replayedBefore(), one.resent(), one.notChosen()),
                            "ID",
                            dryRun ? "WOULD REPLAY" : "REPLAYED",
                            "REPLAYED BEFORE",
                            "RESENT BY PRODUCER",
                            "NOT CHOSEN"));
        } catch (KafkaException e) {
            throw new Refusal("The replay stopped ("
                    + Objects.requireNonNullElse(e.getCause(), e).getMessage()
                    + "); check that --writer names the writer and repeat it, which writes no record twice.");
        }
    }
}
