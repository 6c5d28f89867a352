package io.twinlog.cli;

import io.twinlog.client.Endpoint;
import io.twinlog.core.Refusal;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.TypeConversionException;

/** A list of brokers as Kafka's tools take it. */
record Addresses(List<String> list) {
    static Addresses parse(String text) {
        return new Addresses(Stream.of(text.split(",", -1))
                .map(one -> endpoint(one).toString())
                .toList());
    }

    static Endpoint endpoint(String text) {
        try {
            return Endpoint.parse(text);
        } catch (Refusal e) {
            throw new TypeConversionException("'" + text + "' is not HOST:PORT");
        }
    }
}
