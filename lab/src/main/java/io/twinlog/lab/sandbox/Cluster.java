package io.twinlog.lab.sandbox;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;

/**
 * One cluster of a sandbox. In combined mode a node is in both lists.
 *
 * @param witnessUrl the witness as seen from this site
 */
public record Cluster(String name, String clusterId, String witnessUrl, List<Node> brokers, List<Node> controllers) {

    /** Bootstrap addresses that stay with this cluster, for operators and local reads. */
    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public String direct() {
        return addresses(Node.DIRECT);
    }

    /** This cluster's half of the bootstrap addresses whose clients follow the link. */
    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public String clients() {
        return addresses(Node.CLIENTS);
    }

    /** This cluster as seen from the other site, through the relay. */
    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public String peer() {
        return addresses(Node.RELAY);
    }

    public List<Node> nodes() {
        return Stream.concat(controllers.stream(), brokers.stream()).distinct().toList();
    }

    Cluster withNewId() {
        return new Cluster(name, Uuid.randomUuid().toString(), witnessUrl, brokers, controllers);
    }

    Cluster asPartOf(Cluster other) {
        return new Cluster(name, other.clusterId, witnessUrl, brokers, other.controllers);
    }

    Cluster withBroker(Node broker) {
        List<Node> all = Stream.concat(brokers.stream(), Stream.of(broker)).toList();
        return new Cluster(name, clusterId, witnessUrl, all, controllers);
    }

    private String addresses(String listener) {
        return brokers.stream().map(broker -> broker.address(listener)).collect(joining(","));
    }
}
