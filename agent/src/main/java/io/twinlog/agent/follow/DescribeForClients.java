package io.twinlog.agent.follow;

import io.twinlog.core.Call;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.Node;
import org.jspecify.annotations.Nullable;

/**
 * To a broker of the other cluster: what it would tell the clients of a link.
 *
 * @param knownDigest names the layout that the caller has already
 * @param awaited the generation that the caller has handed over, for which the answer may wait; else 0
 */
record DescribeForClients(String link, UUID linkId, String knownDigest, int awaited)
        implements Call<DescribeForClients.Answer> {
    /**
     * @param writes the generation that this broker may write now; -1 if none
     * @param layout null if it is the known one
     */
    record Answer(int writes, String digest, @Nullable Layout layout) {}

    /**
     * @param brokers the live brokers of each following listener
     * @param topics the link's topics and the coordinators', as a Metadata response
     */
    record Layout(Map<String, List<Host>> brokers, byte[] topics, int transactionVersion) {}

    record Host(int id, String name, int port, @Nullable String rack) {
        static Host of(Node node) {
            return new Host(node.id(), node.host(), node.port(), node.rack());
        }

        Node node() {
            return new Node(id, name, port, rack);
        }
    }
}
