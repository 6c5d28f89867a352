package io.twinlog.agent.hook;

/**
 * Every place where Twinlog enters Kafka: the class, the method and its number of arguments, and the advice that is
 * woven into it. Advice holds no logic, and is named rather than loaded, since loading it would load its target.
 */
enum Hook {
    /** Finds the broker's parts. */
    BROKER_START("kafka.server.BrokerServer", "startup", 0, "broker.BrokerAdvice$Start"),
    /** Stops Twinlog's threads with the broker. */
    BROKER_STOP("kafka.server.BrokerServer", "shutdown", 1, "broker.BrokerAdvice$Stop"),
    /** Learns each link's state before Kafka acts on the same metadata. */
    METADATA("kafka.server.metadata.BrokerMetadataPublisher", "onMetadataUpdate", 3, "broker.BrokerAdvice$Metadata"),
    /** Serves Twinlog's calls, and fences and redirects clients. */
    REQUEST("kafka.server.KafkaApis", "handle", 2, "broker.BrokerAdvice$Handle"),
    /** Checks the lease again before an acknowledgement, and rewrites answers. */
    RESPONSE("kafka.network.RequestChannel", "sendResponse", 2, "broker.BrokerAdvice$Respond"),

// The controller.

// Mirroring.

// The recovery point.

// Groups.

// Producers and following clients.

;

    /** Stands for a constructor. */
    static final String CONSTRUCTOR = "<init>";

    final String target;
    final String method;
    final int arguments;
    final String advice;

    Hook(String target, String method, int arguments, String advice) {
        this.target = target;
        this.method = method;
        this.arguments = arguments;
        this.advice = "io.twinlog.agent." + advice;
    }
}
