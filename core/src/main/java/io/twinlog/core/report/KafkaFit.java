package io.twinlog.core.report;

import java.util.List;
import java.util.Map;

/**
 * What {@code check-kafka} finds in a Kafka that the agent fits.
 *
 * @param changedMethods the hooked methods whose code is not that of the release which was last read
 * @param hooks each hook's fingerprint and signature, to be recorded once they have been read
 */
public record KafkaFit(String kafkaVersion, List<String> changedMethods, Map<String, String> hooks) {
    /** Given to the agent in place of a settings file, it makes the agent print this and end the process. */
    public static final String ASK = "--check";
}
