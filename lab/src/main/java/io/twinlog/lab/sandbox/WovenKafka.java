package io.twinlog.lab.sandbox;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;

/** Runs a node from classes that {@link WeaveAhead} wrote. It is alone in their jar, and so uses nothing else of ours. */
final class WovenKafka {
    static final String AGENT = "io.twinlog.agent.Agent";

    private WovenKafka() {}

    /** @param arguments the agent's settings file, the class path of stock Kafka, and Kafka's settings file */
    public static void main(String[] arguments) throws Throwable {
        // A rehearsal's clone is started on its broker's class path, and must have no hooks.
        System.setProperty("java.class.path", arguments[1]);
        Class.forName(AGENT).getMethod("configure", String.class).invoke(null, arguments[0]);
        // Reflection would wrap what Kafka throws.
        MethodHandles.publicLookup()
                .findStatic(Class.forName("kafka.Kafka"), "main", MethodType.methodType(void.class, String[].class))
                .invokeExact(new String[] {arguments[2]});
    }
}
