package io.twinlog.lab.drill.sample;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.management.Attribute;
import javax.management.JMException;
import javax.management.MBeanServerConnection;
import javax.management.ObjectName;
import javax.management.remote.JMXConnector;
import javax.management.remote.JMXConnectorFactory;
import javax.management.remote.JMXServiceURL;
import org.jspecify.annotations.Nullable;

/** Kafka's own count of a broker's requests, and of the whole milliseconds that they spent in each stage. */
public final class Requests implements Counters {
    public static final List<String> KINDS = List.of(
            "Produce",
            "FetchFollower",
            "FetchConsumer",
            "AddPartitionsToTxn",
            "EndTxn",
            "WriteTxnMarkers",
            "OffsetCommit",
            "Metadata");
    public static final List<String> STAGES =
            List.of("RequestQueue", "Local", "Remote", "ResponseQueue", "ResponseSend");

    private final JMXServiceURL address;
    private @Nullable JMXConnector connection;

    Requests(String hostAndPort) throws IOException {
        address = new JMXServiceURL("service:jmx:rmi:///jndi/rmi://" + hostAndPort + "/jmxrmi");
    }

    public static String count(String kind) {
        return kind;
    }

    public static String ms(String kind, String stage) {
        return kind + " " + stage;
    }

    @Override
    @SuppressWarnings("BanJNDI") // It dials only the broker that its operator runs beside it.
    public Map<String, Long> read() throws IOException {
        JMXConnector open = connection == null ? JMXConnectorFactory.connect(address) : connection;
        connection = null;
        Map<String, Long> counters = new HashMap<>();
        try {
            for (String kind : KINDS) {
                for (String stage : STAGES) {
                    add(open.getMBeanServerConnection(), kind, stage, counters);
                }
            }
        } catch (JMException | IOException e) {
            open.close();
            throw new IOException(e);
        }
        connection = open;
        return counters;
    }

    /** The mean is over the broker's whole life, so it gives the sum. */
    private static void add(MBeanServerConnection broker, String kind, String stage, Map<String, Long> counters)
            throws JMException, IOException {
        var name = new ObjectName("kafka.network:type=RequestMetrics,name=" + stage + "TimeMs,request=" + kind);
        List<Attribute> values =
                broker.getAttributes(name, new String[] {"Count", "Mean"}).asList();
        long count = (Long) values.get(0).getValue();
        counters.put(count(kind), count);
        counters.put(ms(kind, stage), Math.round(count * (Double) values.get(1).getValue()));
    }
}
