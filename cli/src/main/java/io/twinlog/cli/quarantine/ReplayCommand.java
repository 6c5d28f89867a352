package io.twinlog.cli.quarantine;

import io.twinlog.cli.ClusterCommand;
import io.twinlog.cli.Confirmation;
import io.twinlog.cli.PeerOptions;
import io.twinlog.cli.Remote;
import io.twinlog.cli.Text;
import io.twinlog.cli.quarantine.LostTransactions.Unit;
import io.twinlog.cli.quarantine.Replayer.Loss;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Quarantined.Saved;
import io.twinlog.core.link.Link;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "replay",
        description = "Write chosen records to the writer again, once, with the header " + Copies.MARK + ".",
        footer = {
            "  twinlog quarantine replay --bootstrap-server east-1:9092 --writer west-1:9092 --topic payments",
            "  twinlog quarantine replay --bootstrap-server east-1:9092 --writer west-1:9092 --all \\",
            "      --transactions committed --dry-run"
        })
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
            names = "--transactional-id",
            split = ",",
            paramLabel = "ID",
            description = "Only these producers' transactions.")
    Set<String> transactionalIds = new HashSet<>();

    @Option(
            names = "--transactions",
            split = ",",
            paramLabel = "OUTCOME",
            description =
                    "Also the transactions that were committed, each whole or not at all. With --transactional-id also those"
                            + " that were open, on your word that their producer had finished them, as Flink has at a checkpoint.")
    List<String> transactions = new ArrayList<>();

    @Option(
            names = "--overwrite-newer",
            description = "In compacted topics, also write a key that has had a newer value since.")
    boolean overwriteNewer;

    @Option(
            names = "--write-doubtful",
            description =
                    "Also write the records whose fate the writer's log does not show: your word that it never had them again.")
    boolean writeDoubtful;

    @Option(
            names = "--producers-done",
            description =
                    "Do not wait until six minutes after the failover: your word that no producer is still retrying.")
    boolean producersDone;

    @Option(
            names = "--nothing-deleted",
            description =
                    "Also write transactions whose start only the other cluster could confirm: your word that the old writer had deleted none of their records.")
    boolean nothingDeleted;

    @Option(names = "--dry-run", description = "Count the records and write nothing.")
    boolean dryRun;

    @Override
    protected void run(Remote cluster) {
        selection.requireChoice(all || !transactionalIds.isEmpty());
        Set<String> allowed = transactionalIds.isEmpty()
                ? Set.of(LostRecord.COMMITTED)
                : Set.of(LostRecord.COMMITTED, LostRecord.OPEN);
        if (!allowed.containsAll(outcomes())) {
            throw new Refusal(
                    "--transactions takes 'committed', and with --transactional-id 'open' too; 'quarantine export' prints the records of the rest.");
        }
        Holdings holder = new Holdings(cluster, options.link());
        List<Saved> ranges = selection.of(holder, output);
        for (String name : transactionalIds) {
            if (!holder.names().containsValue(name)) {
                throw new Refusal("This cluster has noted no transactional ID '" + name
                        + "'; 'quarantine list --by producer' lists them.");
            }
        }
        LostTransactions survey = new LostTransactions();
        holder.each(withTransactions() ? wholeLosses(holder, ranges) : ranges, output, survey::read);
        if (!dryRun) {
            confirmation.ask("Write the chosen records of %s to the writer at %s?"
                    .formatted(Text.count(ranges.size(), "range"), writer.get(0)));
        }
        long largest = survey.with(outcomes()).stream()
                .mapToLong(unit -> unit.bytes
                        + Copies.ADDED_BYTES
                                * unit.records.values().stream()
                                        .mapToLong(Long::longValue)
                                        .sum())
                .max()
                .orElse(0);
        try (Remote target = options.connect(writer, writerConfig);
                WriterLogs logs = new WriterLogs(target)) {
            checkWriter(holder, ranges, logs.clusterId());
            try (ReplayProducer producer = dryRun
                    ? null
                    : new ReplayProducer(target, survey.codec(), Math.max(largest, survey.largestBatch()))) {
                var destination = new Replayer.Target(logs, producer, overwriteNewer, writeDoubtful, producersDone);
                show(ranges, replay(holder, ranges, survey, destination));
            }
        } catch (KafkaException e) {
            throw new Refusal("The replay stopped ("
                    + Objects.requireNonNullElse(e.getCause(), e).getMessage()
                    + "); check that --writer names the writer, that no other replay runs and that no quota starves it, and repeat it, which writes no record twice."
                    + " If a large transaction times out, raise transaction.timeout.ms in --writer-command-config.");
        }
    }

    /** A third cluster would take the records, and the writer would still lack them. */
    private void checkWriter(Holdings holder, List<Saved> ranges, String clusterId) {
        for (Link link : holder.links()) {
            if (ranges.stream().anyMatch(saved -> saved.link().equals(link.name()))
                    && !clusterId.equals(link.spec().peerClusterId())
                    && !clusterId.equals(holder.cluster.clusterId())) {
                throw new Refusal("%s is cluster %s, which is no part of link '%s'; give its writer as --writer."
                        .formatted(writer.get(0), clusterId, link.name()));
            }
        }
    }

    private boolean withTransactions() {
        return !outcomes().isEmpty();
    }

    private Set<String> outcomes() {
        return transactions.isEmpty() && !transactionalIds.isEmpty()
                ? Set.of(LostRecord.COMMITTED)
                : transactions.stream()
                        .map(word -> word.toLowerCase(Locale.ROOT))
                        .collect(Collectors.toSet());
    }

    /** Any range of the same loss may hold a part of a chosen transaction. */
    private static List<Saved> wholeLosses(Holdings holder, List<Saved> ranges) {
        Set<Loss> losses = ranges.stream().map(Loss::of).collect(Collectors.toSet());
        for (Link link : holder.links()) {
            Optional<String> unsaved = holder.unsaved(link);
            if (unsaved.isPresent() && losses.contains(new Loss(link.name(), link.generation()))) {
                throw new Refusal("Not all parts of the transactions are saved yet: " + unsaved.get() + ".");
            }
        }
        return holder.ranges().stream()
                .filter(saved -> losses.contains(Loss.of(saved)))
                .toList();
    }

    private ReplayTally replay(Holdings holder, List<Saved> ranges, LostTransactions survey, Replayer.Target target) {
        List<Remote> peers = new ArrayList<>();
        try {
            Fates fates = new Fates(target.logs());
            // Listed again, now that an earlier replay is fenced.
            fates.learnFrom(new Holdings(holder.cluster, null));
            for (Link link : skipPeer ? List.<Link>of() : holder.links()) {
                if (ranges.stream().anyMatch(saved -> mayHaveTwin(saved, link))) {
                    peers.add(
                            target.logs().clusterId().equals(link.spec().peerClusterId())
                                    ? options.connect(target.logs().brokers(), writerConfig)
                                    : peerOptions.connect(holder.cluster, link.spec(), options));
                }
            }
            peers.forEach(peer -> learn(fates, peer));
            if (withTransactions()) {
                survey.compareWith(peers.isEmpty() ? writersHistory(target.logs()) : fates.histories, nothingDeleted);
            }
            Replayer replayer = new Replayer(holder, target, fates, output);
            replayer.replayRecords(
                    ranges,
                    record -> transactionalIds.isEmpty()
                            && (producerId == null || producerId.equals(record.producerId())),
                    new Progress(output, ranges.size()));
            if (withTransactions()) {
                replayer.replayTransactions(whole(holder, ranges, survey, target.logs(), replayer.tally));
            }
            replayer.finish();
            return replayer.tally;
        } finally {
            peers.forEach(Remote::close);
        }
    }

    /** Where no peer is asked, the writer may still be the cluster that has the failover's report. */
    private Histories writersHistory(WriterLogs logs) {
        Histories histories = new Histories();
        try {
            Holdings writers = new Holdings(logs.cluster(), null);
            writers.events();
            histories.add(writers);
        } catch (NoAnswer | Refusal e) {
            output.progress("The writer's history cannot be read: " + e.getMessage());
        }
        return histories;
    }

    /** The chosen transactions, less those that cannot be written whole. */
    private List<Unit> whole(
            Holdings holder, List<Saved> ranges, LostTransactions survey, WriterLogs logs, ReplayTally tally) {
        Map<Loss, Set<String>> deletions = new HashMap<>();
        Set<String> chosen = ranges.stream().map(Saved::id).collect(Collectors.toSet());
        List<Unit> whole = new ArrayList<>();
        for (Unit unit : survey.inOrder(Set.of(LostRecord.COMMITTED, LostRecord.OPEN), holder)) {
            long producer = unit.key.producerId();
            String name = holder.names().getOrDefault(producer, Long.toString(producer));
            // An old writer's producer without a name may be an earlier ID of a chosen one.
            boolean mayBeChosen = !transactionalIds.isEmpty()
                    && !holder.names().containsKey(producer)
                    && unit.ranges.stream().allMatch(saved -> saved.transactions() != null);
            // No client was told of a commit that a lossless failover did not keep, so to its producer it is still
            // open.
            boolean untold = unit.ranges.stream().anyMatch(holder::isUnacknowledged);
            boolean vouched = untold && outcomes().contains(LostRecord.OPEN);
            if (!(vouched || outcomes().contains(unit.key.outcome()))
                    || Collections.disjoint(chosen, unit.records.keySet())
                    || (producerId != null && producerId != producer)
                    || (!transactionalIds.isEmpty() && !transactionalIds.contains(name) && !mayBeChosen)) {
                continue;
            }
            if (untold && !vouched) {
                unit.records.forEach((id, records) -> tally.add(id, ReplayTally.Count.UNACKNOWLEDGED, records));
                continue;
            }
            Set<String> deletedFrom = deletions.computeIfAbsent(
                    new Loss(unit.key.link(), unit.key.generation()), loss -> deletedFrom(holder, logs, loss));
            Optional.of("its transactional ID is no longer known, and may be a chosen one; choose it by --producer-id")
                    .filter(reason -> mayBeChosen)
                    .or(() -> survey.flaw(unit, holder, deletedFrom))
                    .or(() -> unit.ranges.stream()
                            .filter(saved -> !chosen.contains(saved.id()))
                            .map(saved -> "it also wrote to " + RangeReplay.target(saved) + ", which is not chosen")
                            .min(Comparator.naturalOrder()))
                    .ifPresentOrElse(
                            reason -> {
                                tally.leftOut(name, reason);
                                unit.records.forEach(
                                        (id, records) -> tally.add(id, ReplayTally.Count.NOT_WHOLE, records));
                            },
                            () -> whole.add(unit));
        }
        return whole;
    }

    private static Set<String> deletedFrom(Holdings holder, WriterLogs logs, Loss loss) {
        OldLogs old = holder.oldLogs(loss.link(), loss.generation());
        Set<String> partitions = new TreeSet<>(logs.thatMayDelete(old.expired()));
        old.missing().forEach(partition -> partitions.add(partition.toString()));
        return partitions;
    }

    /** An old writer saves nothing until it rejoins, and its successor writes alone until then. */
    private static boolean mayHaveTwin(Saved saved, Link link) {
        boolean notBackYet = link.phase().writerSide()
                && link.generation() == saved.generation()
                && link.state().arming().grantsItself()
                && !link.state().disarmed();
        return saved.link().equals(link.name()) && !notBackYet;
    }

    private static void learn(Fates fates, Remote peer) {
        try {
            fates.learnFrom(new Holdings(peer, null));
        } catch (NoAnswer | Refusal e) {
            throw new Refusal(
                    "Nothing was written, since the other cluster may have replayed the same records and cannot be asked;"
                            + " give --peer-bootstrap-server, or --skip-peer if it has not. " + e.getMessage());
        }
    }

    private void show(List<Saved> ranges, ReplayTally tally) {
        List<ReplayTally.Outcome> outcomes = ranges.stream().map(tally::of).toList();
        String table = Text.table(
                outcomes,
                Integer.MAX_VALUE,
                one -> List.of(
                        one.id(),
                        one.replayed(),
                        one.replayedBefore(),
                        one.resent(),
                        one.superseded(),
                        one.notWhole(),
                        one.doubtful(),
                        one.refused(),
                        one.notChosen()),
                "ID",
                dryRun ? "WOULD REPLAY" : "REPLAYED",
                "REPLAYED BEFORE",
                "RESENT BY PRODUCER",
                "SUPERSEDED",
                "NOT WHOLE",
                "DOUBTFUL",
                "REFUSED",
                "NOT CHOSEN");
        String leftOut = Text.table(
                tally.leftOut(), 20, one -> List.of(one.producer(), one.reason()), "TRANSACTION LEFT OUT", "BECAUSE");
        String superseded = outcomes.stream().anyMatch(one -> one.superseded() > 0) && !overwriteNewer
                ? "\nA superseded key has, or may have had, a newer value in its compacted topic; --overwrite-newer writes it anyway."
                : "";
        String doubtful = outcomes.stream().anyMatch(one -> one.doubtful() > 0)
                ? "\nThe writer's log does not show whether a doubtful record was resent or replayed; --write-doubtful writes it anyway."
                : "";
        long untold =
                outcomes.stream().mapToLong(ReplayTally.Outcome::unacknowledged).sum();
        String unacknowledged = untold == 0
                ? ""
                : "\nLeft out: %s of a lossless failover, which the writer has or no client was told had taken effect."
                        .formatted(Text.count(untold, "record"));
        String refused =
                Text.table(tally.refused(), 20, one -> List.of(one.topic(), one.reason()), "REFUSED BY", "BECAUSE");
        output.result(
                Map.of("dry_run", dryRun, "ranges", outcomes, "left_out", tally.leftOut(), "refused", tally.refused()),
                () -> table
                        + (leftOut.isEmpty() ? "" : "\n" + leftOut)
                        + (refused.isEmpty() ? "" : "\n" + refused)
                        + superseded
                        + doubtful
                        + unacknowledged);
        failIf(tally.lacksLatestValues() || outcomes.stream().anyMatch(ReplayTally.Outcome::leavesRecordsOut));
    }
}
