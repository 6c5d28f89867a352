package io.twinlog.agent.receipts;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Health;
import io.twinlog.agent.broker.Write;
import io.twinlog.agent.fence.FencedWriter;
import io.twinlog.core.link.NameFilter;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CappedProducersTest {
    private long now;

    @ParameterizedTest
    @CsvSource({
        "4, 3000, 100, 15, true",
        "3, 3000, 100, 15, false",
        "4, 100, 100, 15, false",
        "4, 3000, 100, 5, false",
        "4, 3000, 3000, 60, false"
    })
    void onlyAProducerWhoseRecordsKeepQueuingBehindFiveRequestsIsNamed(
            int earlier, long ageMs, long everyMs, int seconds, boolean named, @TempDir Path folder) throws Exception {
        FencedWriter writer = new FencedWriter(folder, NameFilter.ALL, Map.of());
        try {
            Broker broker = writer.node.broker;
            CappedProducers capped = new CappedProducers(() -> now);
            broker.health().register(capped::report);

            for (now = 1_000_000; now < 1_000_000 + 1000L * seconds; now += everyMs) {
                Write write = broker.writes().of(FencedWriter.produce(5, now - ageMs));
                capped.appended(write.read(broker.view()), earlier);
            }

            Health.Report report = broker.health().report(broker.links().get(0));
            assertThat(report.problems())
                    .filteredOn(problem -> problem.text().contains("'client' at 127.0.0.1"))
                    .hasSize(named ? 1 : 0);
        } finally {
            writer.node.stop();
        }
    }
}
