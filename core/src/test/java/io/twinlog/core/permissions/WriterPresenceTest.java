package io.twinlog.core.permissions;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.permissions.WriterPresence.Verdict;
import io.twinlog.core.permissions.WriterPresence.Word;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class WriterPresenceTest {
    private static final UUID LINK = new UUID(0, 1);
    private static final long MS = 1_000_000;

    private final WriterPresence presence = new WriterPresence();

    @Test
    void onlyACallSentAfterTheRequestShowsThatTheWriterAnswers() {
        presence.hear(LINK, new Word(10L, false), 0);
        assertThat(presence.judge(LINK, "request", 100 * MS)).isEqualTo(Verdict.PENDING);
        presence.hear(LINK, new Word(200L, false), 250 * MS);
        assertThat(presence.judge(LINK, "request", 300 * MS)).isEqualTo(Verdict.PENDING);
        presence.hear(LINK, new Word(200L, false), 500 * MS);
        assertThat(presence.judge(LINK, "request", 600 * MS)).isEqualTo(Verdict.ANSWERS);
    }

    @Test
    void aRequestJustAfterTheLineIsCutWaitsForTheSilence() {
        presence.hear(LINK, new Word(10L, false), 0);
        assertThat(presence.judge(LINK, "request", MS)).isEqualTo(Verdict.PENDING);
        presence.hear(LINK, new Word(2_510L, true), 2_500 * MS);
        assertThat(presence.judge(LINK, "request", 2_600 * MS)).isEqualTo(Verdict.SILENT);
    }

    @Test
    void anOldWordOfSilenceAllowsNothing() {
        presence.hear(LINK, new Word(null, true), 0);
        assertThat(presence.judge(LINK, "request", 5_000 * MS)).isEqualTo(Verdict.PENDING);
        assertThat(presence.judge(LINK, "request", 14_000 * MS)).isEqualTo(Verdict.UNKNOWN);
    }
}
