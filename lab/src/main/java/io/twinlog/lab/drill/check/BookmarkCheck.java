package io.twinlog.lab.drill.check;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Fetched;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.Stream;

/** P7: a counter that a coordinator has acknowledged or shown is never shown lower, unless a loss was accepted or ordered. */
final class BookmarkCheck implements Check {
    private record Answer(String how, long counter, long sentUs, long doneUs) {}

    private final Evidence evidence;
    private final LongAccumulator mostLost = new LongAccumulator(Math::max, -1);

    BookmarkCheck(Evidence evidence) {
        this.evidence = evidence;
    }

    void addTo(Map<String, Number> figures) {
        if (mostLost.get() >= 0) {
            figures.put("offsets_lost", mostLost.get());
        }
    }

    @Override
    public void examine(PartitionHistory partition) {
        partition.fetched.stream().map(Fetched::group).distinct().forEach(group -> follow(partition, group));
    }

    private void follow(PartitionHistory partition, Client group) {
        List<Fetched> fetches = partition.fetched.stream()
                .filter(fetch -> fetch.group().equals(group))
                .sorted(Comparator.comparingLong(Fetched::sentUs))
                .toList();
        List<Answer> answers = Stream.concat(
                        partition.commits.getOrDefault(group, List.of()).stream()
                                .map(c -> new Answer("acknowledged", c.offset(), c.sentUs(), c.doneUs())),
                        fetches.stream().map(f -> new Answer("shown", f.offset(), f.sentUs(), f.doneUs())))
                .sorted(Comparator.comparingLong(Answer::doneUs))
                .toList();
        List<Answer> standing = new ArrayList<>();
        boolean offsets = group.role() != Client.Role.CHANGER;
        int next = 0;
        for (Fetched fetch : fetches) {
            while (next < answers.size() && answers.get(next).doneUs() < fetch.sentUs()) {
                Answer answer = answers.get(next++);
                standing.removeIf(earlier -> earlier.counter() <= answer.counter());
                standing.add(answer);
            }
            if (offsets) {
                standing.forEach(answer -> mostLost.accumulate(lost(partition, fetch, answer)));
            }
            contradicted(standing, fetch)
                    .filter(answer -> !storedLate(partition, fetch, answer))
                    .ifPresent(answer -> partition.report(
                            offsets ? Rule.LOSSLESS_OFFSET_KEPT : Rule.LOSSLESS_CHANGE_KEPT,
                            "%s was shown its commit %d %s, although %d had been %s %s"
                                    .formatted(
                                            group,
                                            fetch.offset(),
                                            Clock.format(fetch.doneUs()),
                                            answer.counter(),
                                            answer.how(),
                                            Clock.format(answer.doneUs()))));
        }
    }

    private long lost(PartitionHistory partition, Fetched fetch, Answer answer) {
        long back = answer.counter() - fetch.offset();
        return back > 0 && !storedLate(partition, fetch, answer) ? back : 0;
    }

    private Optional<Answer> contradicted(List<Answer> standing, Fetched fetch) {
        return standing.stream()
                .filter(answer -> answer.counter() > fetch.offset())
                .filter(answer -> !evidence.excuses().lossAllowed(answer.sentUs(), fetch.doneUs()))
                .findFirst();
    }

    /** A commit that timed out can be stored after the next, but not across a flip. */
    private boolean storedLate(PartitionHistory partition, Fetched fetch, Answer answer) {
        return partition.unanswered.stream()
                        .anyMatch(failed -> failed.group().equals(fetch.group()) && failed.offset() == fetch.offset())
                && evidence.timeline().flips().stream()
                        .noneMatch(flip -> answer.doneUs() < flip.endUs() && flip.startUs() < fetch.doneUs());
    }
}
