package io.twinlog.lab.drill.check;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Event.Sent;
import io.twinlog.lab.drill.record.Timeline.Fault;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** P5: the read-process-write pipeline makes one result of each surviving input, and no other. */
final class PipelineCheck implements Check {
    private final Evidence evidence;
    private final Map<Long, Sent> inputs = new ConcurrentHashMap<>();
    private final Queue<Result> results = new ConcurrentLinkedQueue<>();

    private record Result(long source, long offset, long transaction, long sentUs) {}

    PipelineCheck(Evidence evidence) {
        this.evidence = evidence;
    }

    @Override
    public void examine(PartitionHistory partition) {
        int topic = evidence.layout().topicOf(partition.number);
        if (topic == Layout.INPUT_TOPIC) {
            partition
                    .log
                    .records()
                    .forEach(read -> partition.sendOf(read).ifPresent(sent -> inputs.put(read.id(), sent)));
        } else if (topic == Layout.OUTPUT_TOPIC) {
            partition.visible.records().stream()
                    .filter(read -> read.source() != 0)
                    .forEach(read -> partition
                            .sendOf(read)
                            .ifPresent(sent -> results.add(
                                    new Result(read.source(), read.offset(), read.transaction(), sent.sentUs()))));
        }
    }

    @Override
    public void conclude() {
        Excuses excuses = evidence.excuses();
        Map<Long, List<Result>> bySource = results.stream().collect(Collectors.groupingBy(Result::source));
        Predicate<Sent> backlog = evidence.timeline().faults().stream()
                .filter(Fault::unclean)
                .map(this::backlogAt)
                .reduce(input -> false, Predicate::or);
        inputs.forEach((id, input) -> {
            List<Result> made = bySource.getOrDefault(id, List.of());
            boolean wrong = made.size() > 1
                    || (made.isEmpty() && input.doneUs() <= evidence.timeline().endUs());
            if (wrong && !excuses.tornNear(input.doneUs()) && !backlog.test(input)) {
                evidence.findings()
                        .add(
                                Rule.PIPELINE_EXACTLY_ONCE,
                                evidence.layout().name(input.partition()) + ": " + PartitionHistory.describe(input)
                                        + " has " + made.size() + " results, at output offsets "
                                        + made.stream().map(Result::offset).toList());
            }
        });
        for (Result result : results) {
            if (!inputs.containsKey(result.source()) && !excuses.tornNear(result.sentUs())) {
                evidence.findings()
                        .add(
                                Rule.PIPELINE_EXACTLY_ONCE,
                                "the result at output offset " + result.offset() + ", made "
                                        + Clock.format(result.sentUs()) + ", survived, but its input "
                                        + Client.describe(result.source()) + " did not");
            }
        }
    }

    /** The inputs that a slow pipeline had yet to finish when an unclean election began to tear its results. */
    private Predicate<Sent> backlogAt(Fault fault) {
        Set<Long> finished = evidence.general(Ended.class)
                .filter(end -> end.doneUs() + Clock.SECOND_US < fault.startUs())
                .map(Ended::transaction)
                .collect(Collectors.toSet());
        Map<Integer, Long> reached = results.stream()
                .filter(result -> finished.contains(result.transaction()))
                .flatMap(result -> Stream.ofNullable(inputs.get(result.source())))
                .collect(Collectors.toMap(Sent::partition, Sent::offset, Math::max));
        return input ->
                input.doneUs() < fault.startUs() && input.offset() > reached.getOrDefault(input.partition(), -1L);
    }
}
