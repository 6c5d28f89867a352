package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Site;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.CommonClientConfigs;

/**
 * Where the drill's clients connect.
 *
 * @param clients both clusters' following listeners
 * @param east east's direct listeners
 * @param settings for every client, such as those for TLS
 */
public record Bootstraps(String clients, String east, String west, Map<String, Object> settings) {
    public String direct(Site site) {
        return site == Site.EAST ? east : west;
    }

    public Map<String, Object> settingsFor(String bootstrapServers) {
        Map<String, Object> all = new HashMap<>(settings);
        all.put(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, bootstrapServers);
        return all;
    }
}
