package io.twinlog.core.status;

/** A client library, as it introduces itself to a broker. */
public record ClientSoftware(String name, String version) {
    /** Whether it is known not to go back to its bootstrap addresses by default: Java before 4.0, librdkafka before 2.10. */
    public boolean isOld() {
        if (name.equals("apache-kafka-java")) {
            return version.matches("[0-3]\\..*");
        }
        // Confluent's bindings are numbered like the librdkafka that they are built on.
        return (name.equals("librdkafka") || name.matches("confluent-kafka-(python|go|dotnet)"))
                && version.matches("([01]\\.|2\\.[0-9]\\b).*");
    }
}
