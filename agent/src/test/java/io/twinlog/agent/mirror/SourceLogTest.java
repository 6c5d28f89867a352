package io.twinlog.agent.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.mirror.writer.SourceLogs;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.mirror.Alignment;
import io.twinlog.core.mirror.Lineage;
import java.util.List;
import org.junit.jupiter.api.Test;

class SourceLogTest {
    private static final int FIRST = EpochBands.firstEpoch(1);

    /** The old writer's election parted the logs at 75, the cut was at 100, and the new writer knows no epoch below it. */
    @Test
    void theCutsEpochShowsWhereAnOldWriterPartedBelowIt() {
        Lineage own = new Lineage(0, 120, List.of(new Lineage.Era(FIRST, 0), new Lineage.Era(FIRST + 1, 75)));
        Lineage compacted = new Lineage(0, 300, List.of(new Lineage.Era(EpochBands.firstEpoch(2), 200)));
        var theirs = new Alignment.Log(compacted, 200, Alignment.Log.NO_CONFLICT);
        var source = new SourceLogs.SourceLog(theirs, 300, 100, false, null, null, 0, FIRST, null);

        Alignment alignment =
                Alignment.of(new Alignment.Log(own, 0, Alignment.Log.NO_CONFLICT), theirs, 2, source.cutIn(own));

        assertThat(alignment.keepBelow()).isEqualTo(75);
    }
}
