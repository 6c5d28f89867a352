package io.twinlog.ops;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.LinkMode;

/** The same runbooks on a default link, whose failover needs no flag and loses nothing. */
class SynchronousRunbooksIT extends RunbooksIT {
    @Override
    LinkMode mode() {
        return LinkMode.SYNC;
    }

    @Override
    long failoverAndFailback() throws Exception {
        write(EAST, 5);
        awaitReady(WEST);
        sandbox.kill(EAST);
        assertThat(run("Failover")).contains("No acknowledged writes would be lost");
        assertThat(write(WEST, 1)).isEqualTo(106);
        assertThat(dir.resolve("failover-report.json")).content().contains("\"cut_offset\":106");

        sandbox.start(EAST);
        assertThat(run("Failback")).doesNotContain("NOT FULLY KNOWN");
        assertThat(dir.resolve("lost.jsonl")).isEmptyFile();
        assertThat(write(EAST, 1)).isEqualTo(107);
        return 107;
    }
}
