package io.twinlog.cli.quarantine;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.call.Quarantined.AllReads;
import io.twinlog.core.call.Quarantined.Producers;
import io.twinlog.core.call.Quarantined.Testimony;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.Suffix;
import io.twinlog.core.store.Json;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OldLogsTest {
    private static final int GENERATION = 2;
    private static final Producers COORDINATOR = new Producers("main", GENERATION, 0, List.of(), true);
    private static final List<Testimony> BOTH = List.of(testimony(GENERATION, 1), testimony(GENERATION, 2));

    @Test
    void theWordOfEveryBrokerIsProof() {
        OldLogs logs = logs(List.of(), COORDINATOR, BOTH);

        assertThat(logs.beyondQuarantine()).isEmpty();
        assertThat(logs.hasAllMarkers()).isTrue();
    }

    @Test
    void aBrokerThatWasAwayLeavesADoubt() {
        OldLogs logs = logs(List.of(), COORDINATOR, List.of(testimony(GENERATION, 1), testimony(GENERATION - 1, 2)));

        assertThat(logs.beyondQuarantine()).singleElement().asString().contains("brokers of the old writer (2)");
        assertThat(logs.lostTails()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"unsynced", "expired", "missing"})
    void aTestimonyYieldsToTheHistory(String kind) {
        var event = new Event(kind, 0, "main", GENERATION, kind, "", List.of(new Suffix("pay", 0, 0, 0)), null);

        assertThat(logs(List.of(event), COORDINATOR, BOTH).beyondQuarantine())
                .singleElement()
                .asString()
                .contains("pay-0");
    }

    @Test
    void aLateReplicaLeavesADoubtOnlyIfItHadMoreThanItsLeaderSaved() {
        Event saved = event("truncation", 10);

        assertThat(logs(List.of(saved, event(Event.LATE, 10)), COORDINATOR, BOTH)
                        .beyondQuarantine())
                .isEmpty();
        for (List<Event> history : List.of(List.of(saved, event(Event.LATE, 11)), List.of(event(Event.LATE, 4)))) {
            OldLogs logs = logs(history, COORDINATOR, BOTH);
            assertThat(logs.beyondQuarantine()).singleElement().asString().contains("came back later", "pay-0");
            assertThat(logs.hasAllMarkers()).isFalse();
        }
    }

    private static Event event(String kind, long end) {
        return new Event(kind, 0, "main", GENERATION, kind, "", List.of(new Suffix("pay", 0, 3, end)), null);
    }

    @Test
    void aRejoinByRelease031ProvesNothingButItsTransactionsCanBeReplayed() {
        OldLogs logs = logs(List.of(), COORDINATOR, null);

        assertThat(logs.beyondQuarantine()).singleElement().asString().contains("from release 0.5.0");
        assertThat(logs.hasAllMarkers()).isTrue();
    }

    @Test
    void aRejoinByRelease030VouchesForNothingThatItDidNotNote() {
        Producers stored =
                Json.read("{\"link\":\"main\",\"generation\":2,\"coordinator\":0,\"producers\":[]}", Producers.class);
        OldLogs logs = logs(List.of(), stored, null);

        assertThat(logs.beyondQuarantine()).singleElement().asString().contains("a node of release 0.3.0");
        assertThat(logs.hasAllMarkers()).isFalse();
    }

    private static Testimony testimony(int generation, int broker) {
        return new Testimony("main", generation, broker, Set.of(1, 2));
    }

    private static OldLogs logs(List<Event> history, Producers coordinator, List<Testimony> testimonies) {
        return new OldLogs(
                "main", GENERATION, history, new AllReads(List.of(), List.of(coordinator), List.of(), testimonies));
    }
}
