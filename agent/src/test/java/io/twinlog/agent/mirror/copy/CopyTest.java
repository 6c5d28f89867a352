package io.twinlog.agent.mirror.copy;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.broker.TestBroker;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CopyTest {
    @Test
    void anAlignmentThatHasEndedCannotEndTheNext(@TempDir Path folder) throws Exception {
        TestBroker kafka = new TestBroker(folder, Map.of());
        try {
            LinkMirror owner = TestBroker.blank(LinkMirror.class);
            TestBroker.set(owner, "broker", kafka.broker);
            TestBroker.set(owner, "first", TestBroker.mirrored("main"));
            TestBroker.set(owner, "settled", new AtomicBoolean());
            Copy copy = new Copy(owner, null, null);
            long later = System.nanoTime() + TimeUnit.HOURS.toNanos(1);

            Copy.Attempt first = copy.claim(later).orElseThrow();
            first.postpone(null);
            Copy.Attempt second = copy.claim(later).orElseThrow();
            first.postpone(Copy.Trouble.source("another copy of its batch has failed"));
            first.truncated();
            first.strand();

            assertThat(first.attach(null)).isFalse();
            assertThat(copy.claim(later)).isEmpty();
            assertThat(copy.state()).isEqualTo(Copy.State.ALIGNING);
            assertThat(second.isUnderWay()).isTrue();
        } finally {
            kafka.stop();
        }
    }
}
