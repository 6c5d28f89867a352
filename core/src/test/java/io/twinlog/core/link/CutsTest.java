package io.twinlog.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.store.Json;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CutsTest {
    /** The flags are those that release 0.5.1 stores for each flip. */
    @ParameterizedTest
    @CsvSource({
        "SWITCHOVER,          false, true,  false, false, false",
        "ABORTING_SWITCHOVER, false, true,  false, true,  true",
        "CUTTING_SWITCHOVER,  false, false, false, false, false",
        "LOSSLESS_FAILOVER,   false, true,  false, true,  false",
        "LOSSY_FAILOVER,      true,  false, false, false, false",
        "LOSSY_FAILOVER,      true,  false, true,  false, false",
        "RESUMPTION,          false, true,  true,  false, false"
    })
    void anEndingIsStoredAsFlags(
            Ending ending, boolean lossy, boolean keeps, boolean takenBack, boolean abortsOpen, boolean handedOver) {
        Cuts cuts = new Cuts(2, ending, takenBack, Positions.NONE, Set.of(), Set.of(7L), Positions.NONE);
        String stored = """
                {"generation":2,"lossy":%b,"positions":[],"pending":[],"aborted_producers":[7],"keeps_transactions":%b,\
                "taken_back":%b,"starts":[],"aborts_open":%b,"handed_over":%b}""".formatted(lossy, keeps, takenBack, abortsOpen, handedOver);

        assertThat(Json.write(cuts)).isEqualTo(stored);
        assertThat(Json.read(stored, Cuts.class)).isEqualTo(cuts);
    }
}
