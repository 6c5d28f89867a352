package io.twinlog.cli.quarantine;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.junit.jupiter.api.Test;

class ExactHeadersTest {
    @Test
    void whatATracerAddsOrReplacesIsUndone() {
        RecordHeaders headers = new RecordHeaders();
        headers.add("traceparent", new byte[] {1}).add("kind", new byte[] {2});
        Header[] original = headers.toArray();
        ExactHeaders exact = new ExactHeaders();
        exact.expect(headers);

        headers.remove("traceparent").add("traceparent", new byte[] {3}).add("baggage", new byte[] {4});
        exact.serialize("pay", headers, new byte[0]);
        headers.setReadOnly();
        exact.serialize("pay", headers, new byte[0]);

        assertThat(headers).containsExactly(original);
    }
}
