package io.twinlog.core.status;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClientSoftwareTest {
    @Test
    void onlyLibrariesThatAreKnownToStayBehindAreOld() {
        assertThat(Stream.of(
                                "apache-kafka-java 3.9.1",
                                "apache-kafka-java 4.0.0",
                                "apache-kafka-java 10.0.0",
                                "apache-kafka-java unknown",
                                "librdkafka 1.9.2",
                                "librdkafka 2.10.0",
                                "confluent-kafka-python 2.8.0-rdkafka-2.8.0",
                                "confluent-kafka-python 2.13.2-rdkafka-2.13.2",
                                "another 1.0.0")
                        .filter(client ->
                                new ClientSoftware(client.split(" ", -1)[0], client.split(" ", -1)[1]).isOld()))
                .containsExactly(
                        "apache-kafka-java 3.9.1", "librdkafka 1.9.2", "confluent-kafka-python 2.8.0-rdkafka-2.8.0");
    }
}
