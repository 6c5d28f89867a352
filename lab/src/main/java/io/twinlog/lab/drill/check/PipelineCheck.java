package io.twinlog.lab.drill.check;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Event.Sent;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** P5 and P3: the transactional pipeline makes one result of each surviving input and no other, and the plain one at least one. */
final class PipelineCheck implements Check {
    private final Evidence evidence;
    private final Map<Long, Sent> inputs = new ConcurrentHashMap<>();
    private final Queue<Result> results = new ConcurrentLinkedQueue<>();

    /** Inputs that may rightly have no result, and those that may have two. */
    private final Set<Long> mayLack = ConcurrentHashMap.newKeySet();

    private final Set<Long> mayRepeat = ConcurrentHashMap.newKeySet();

    /** Inputs that the pipeline may have read, although the final log lacks them. */
    private final Set<Long> vanished = ConcurrentHashMap.newKeySet();

    /** The inputs of which the plain pipeline made a result, and whether one survived or was lost by no fault of a failover. */
    private final Map<Long, Boolean> plainResults = new ConcurrentHashMap<>();

    /** Inputs that took an offset which the pipelines may have passed before an unclean election. */
    private final Set<Long> mayBeUnread = ConcurrentHashMap.newKeySet();

    private record Result(long source, long offset, long sentUs) {}

    PipelineCheck(Evidence evidence) {
        this.evidence = evidence;
    }

    @Override
    public void examine(PartitionHistory partition) {
        int topic = evidence.layout().topicOf(partition.number);
        if (topic == Layout.INPUT_TOPIC) {
            examineInputs(partition);
        } else if (topic == Layout.OUTPUT_TOPIC) {
            examineResults(partition);
        } else if (topic == evidence.layout().plainResultsTopic()) {
            partition.made.forEach(made -> plainResults.merge(
                    made.source(),
                    isAccountedFor(partition, partition.sent.get(made.transaction())),
                    Boolean::logicalOr));
        }
    }

    private static boolean isAccountedFor(PartitionHistory partition, @Nullable Sent result) {
        return result == null
                || !result.acknowledged()
                || partition.log.holds(result)
                || partition.expired(result.offset())
                || partition.tears.discarded(result);
    }

    private void examineInputs(PartitionHistory partition) {
        Tears tears = partition.tears;
        for (Read read : partition.log.records()) {
            partition.sendOf(read).ifPresent(sent -> {
                inputs.put(read.id(), sent);
                if (tears.reused(sent, read.offset())) {
                    mayLack.add(read.id());
                    mayBeUnread.add(read.id());
                }
                if (tears.resent(sent, read.offset())) {
                    mayRepeat.add(read.id());
                }
            });
        }
        partition.sent.values().stream()
                .filter(sent -> partition.expired(sent.offset())
                        || (sent.acknowledged() ? tears.discarded(sent) : tears.resent(sent, Long.MAX_VALUE)))
                .forEach(sent -> vanished.add(sent.id()));
    }

    private void examineResults(PartitionHistory partition) {
        Set<Long> expired = partition.sent.values().stream()
                .filter(sent -> partition.expired(sent.offset()))
                .map(Sent::transaction)
                .collect(Collectors.toSet());
        partition.made.stream()
                .filter(made -> partition.torn(made.transaction()) || expired.contains(made.transaction()))
                .forEach(made -> mayLack.add(made.source()));
        partition.visible.records().stream()
                .filter(read -> read.source() != 0 && !partition.torn(read.transaction()))
                .forEach(read -> partition
                        .sendOf(read)
                        .ifPresent(sent -> results.add(new Result(read.source(), read.offset(), sent.sentUs()))));
    }

    private void requirePlainResult(long id, Sent input) {
        if (!plainResults.getOrDefault(id, false)
                && input.doneUs() <= evidence.timeline().endUs()
                && !mayBeUnread.contains(id)) {
            evidence.findings()
                    .add(
                            Rule.PIPELINE_AT_LEAST_ONCE,
                            evidence.layout().name(input.partition()) + ": " + PartitionHistory.describe(input)
                                    + (plainResults.containsKey(id)
                                            ? " was not processed again after its result was lost"
                                            : " was never processed"));
        }
    }

    @Override
    public void conclude() {
        Map<Long, List<Result>> bySource = results.stream().collect(Collectors.groupingBy(Result::source));
        inputs.forEach((id, input) -> {
            List<Result> made = bySource.getOrDefault(id, List.of());
            if (made.size() > (mayRepeat.contains(id) ? 2 : 1)
                    || (made.isEmpty() && input.doneUs() <= evidence.timeline().endUs() && !mayLack.contains(id))) {
                evidence.findings()
                        .add(
                                Rule.PIPELINE_EXACTLY_ONCE,
                                evidence.layout().name(input.partition()) + ": " + PartitionHistory.describe(input)
                                        + " has " + made.size() + " results, at output offsets "
                                        + made.stream().map(Result::offset).toList());
            }
        });
        inputs.forEach(this::requirePlainResult);
        for (Result result : results) {
            if (!inputs.containsKey(result.source()) && !vanished.contains(result.source())) {
                evidence.findings()
                        .add(
                                Rule.PIPELINE_EXACTLY_ONCE,
                                "the result at output offset " + result.offset() + ", made "
                                        + Clock.format(result.sentUs()) + ", survived, but its input "
                                        + Client.describe(result.source()) + " did not");
            }
        }
    }
}
