package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.check.Story.PRODUCER;
import static io.twinlog.lab.drill.check.Story.TRANSACTOR;
import static io.twinlog.lab.drill.check.Story.us;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.plan.Profiles;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Event.Keyed;
import io.twinlog.lab.drill.record.Event.Outcome;
import io.twinlog.lab.drill.record.Event.Sent;
import io.twinlog.lab.drill.record.Event.Stopped;
import io.twinlog.lab.drill.record.Timeline.Fault;
import io.twinlog.lab.drill.record.Timeline.Tear;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Writes to one key of a compacted partition, which the story's failover cuts at offset 3. */
class CompactionCheckTest {
    private static final int COMPACTED = 3;
    private static final int LEDGER = 4;

    private final Story story = new Story();

    CompactionCheckTest() {
        story.layout = new Layout(Profiles.parse("partitions = 7\ntopics = 7\ncompacted = true"));
        story.events.clear();
        story.aborted.clear();
        IntStream.range(0, 7)
                .forEach(partition -> story.events.add(new Stopped(partition, Role.SCANNER.at(Site.WEST), 9, 9)));
    }

    private Sent write(long offset, double second, boolean tombstone, long transaction) {
        Sent sent = story.send(COMPACTED, transaction == 0 ? PRODUCER : TRANSACTOR, transaction, offset, second);
        story.events.add(new Keyed(COMPACTED, sent.id(), 7, tombstone));
        return sent;
    }

    private List<String> broken() throws IOException {
        return story.check().violations().stream()
                .filter(violation -> violation.examples().toString().contains("drill-compacted")
                        && violation.promise().matches("P[156]"))
                .map(Violation::rule)
                .filter(rule -> !rule.equals("suffix-quarantined"))
                .toList();
    }

    @Test
    void allowsOlderValuesAndTombstonesToGo() throws IOException {
        write(0, 10, false, 0);
        write(1, 11, true, 0);
        assertThat(broken()).isEmpty();
        story.store(write(2, 12, false, 0));
        assertThat(broken()).isEmpty();
        assertThat(story.check().figures()).containsEntry("records_compacted", 2L);
    }

    @Test
    void aTransactionThatLostItsMarkerMayHangOnlyWithItsRecord() throws IOException {
        long transaction = TRANSACTOR.id(9);
        Sent aborted = write(5, 70, false, transaction);
        story.events.add(new Ended(transaction, 1, Outcome.ABORTED, us(70), us(81), us(81)));
        story.events.add(new Stopped(COMPACTED, Role.COMMITTED_SCANNER.at(Site.WEST), 5, 9));
        story.faults.add(new Fault("unclean", us(80), us(90), us(85), Map.of(COMPACTED, new Tear(6, 7, Set.of()))));
        story.events.add(Story.read(Role.WATCHER.at(Site.WEST), aborted, 70.1));
        assertThat(broken()).containsExactly("no-hanging-transaction");

        story.events.add(Story.read(Role.SCANNER.at(Site.WEST), aborted, 99));
        assertThat(broken()).isEmpty();

        story.retell(new Ended(transaction, 1, Outcome.ABORTED, us(70), us(71), us(71)));
        assertThat(broken()).containsExactly("no-hanging-transaction");
    }

    @Test
    void catchesADeletedKeyThatIsBackOnTheStandby() throws IOException {
        Sent value = write(0, 10, false, 0);
        write(1, 11, true, 0);
        story.events.add(Story.read(Role.COMMITTED_SCANNER.at(Site.EAST), value, 99));
        assertThat(broken()).containsExactlyInAnyOrder("latest-value-kept", "copies-equal");
    }

    @Test
    void catchesAValueRemovedForATombstoneThatWasCutOff() throws IOException {
        write(2, 10, false, 0);
        write(3, 39, true, 0);
        assertThat(broken()).containsExactly("latest-value-kept");
    }

    @Test
    void catchesAnAbortedValueThatOutlivedItsMarker() throws IOException {
        long transaction = TRANSACTOR.id(9);
        story.send(LEDGER, TRANSACTOR, transaction, 3, 39);
        story.events.add(new Ended(transaction, 2, Outcome.COMMITTED, us(39), us(39), us(39)));
        Sent value = write(2, 39, false, transaction);
        assertThat(broken()).isEmpty();
        story.store(value);
        assertThat(broken()).containsExactly("transaction-whole");
    }

    @Test
    void allowsAnAttemptFromBeforeAnElectionThatTheStandbyNeverHeardOf() throws IOException {
        Sent retried = new Sent(COMPACTED, PRODUCER.id(99), 0, 1, true, 3, us(37.5), us(39));
        story.events.addAll(List.of(retried, new Keyed(COMPACTED, retried.id(), 7, false)));
        story.store(new Sent(COMPACTED, retried.id(), 0, 1, true, 2, us(37.5), us(37.5)));
        assertThat(broken()).contains("suffix-stays-gone");
        story.faults.add(new Fault("unclean", us(37), us(39), us(38.5), Map.of(COMPACTED, new Tear(2, 3, Set.of()))));
        assertThat(broken()).isEmpty();
    }

    @Test
    void aRecordThatTheNewWriterServedWasNotLostThoughItIsCompactedAway() throws IOException {
        story.faults.add(new Fault("unclean", us(37), us(39), us(38.5), Map.of(COMPACTED, new Tear(2, 3, Set.of()))));
        Sent tombstone = write(2, 39, true, 0);
        assertThat(broken()).containsExactly("suffix-reported");
        story.events.add(Story.read(Role.WATCHER.at(Site.WEST), tombstone, 46));
        assertThat(broken()).isEmpty();
    }

    @Test
    void aRecordThatTheNewWriterServedAndThenReplacedDidNotCross() throws IOException {
        story.faults.add(new Fault("unclean", us(37), us(39), us(38.5), Map.of(COMPACTED, new Tear(2, 3, Set.of()))));
        Sent retried = new Sent(COMPACTED, PRODUCER.id(99), 0, 1, true, 2, us(37.5), us(39));
        story.events.addAll(List.of(retried, Story.read(Role.WATCHER.at(Site.WEST), retried, 37.6)));
        assertThat(broken()).isEmpty();
        story.events.add(Story.read(Role.WATCHER.at(Site.WEST), write(2, 37.7, true, 0), 38));
        assertThat(broken()).containsExactly("suffix-reported");
    }

    @Test
    void compactionDoesNotExcuseAStandbyThatServedWhatWasThenCutOff() throws IOException {
        Sent lost = write(3, 39, false, 0);
        story.events.add(Story.read(Role.WATCHER.at(Site.EAST), lost, 39.1));
        assertThat(broken()).isEmpty();
        story.events.add(Story.read(Role.WATCHER.at(Site.WEST), lost, 39.1));
        assertThat(broken()).containsExactly("read-record-kept");
    }
}
