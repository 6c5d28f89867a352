package io.twinlog.core.call;

import io.twinlog.core.Call;
import io.twinlog.core.Refusal;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What people call the clusters, by cluster ID. Each link stores the names of its two. */
public record ClusterNames(Map<String, String> byId) {
    public static final String KEY = "names";

    /** To any broker. */
    public record ReadNames() implements Call<Named> {}

    /** @param clusterId that of the cluster that answers */
    public record Named(String clusterId, Map<String, String> byId) {}

    /** From the command line. It names both clusters of a link, on both. A null leaves a name as it is. */
    public record NameClusters(
            @Nullable String link,
            @Nullable String name,
            @Nullable String peerName) implements Call<Named> {
        public NameClusters {
            Stream.of(name, peerName).filter(Objects::nonNull).forEach(one -> {
                if (!one.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,39}")) {
                    throw new Refusal(
                            "'" + one + "' cannot name a cluster; use up to 40 letters, digits, '.', '-' and '_'.");
                }
            });
            if (name != null && name.equals(peerName)) {
                throw new Refusal("Both clusters would be called '" + name + "'; give each a name of its own.");
            }
        }
    }

    /** To the other cluster. */
    public record StoreNames(ClusterNames names) implements Call<Done> {}
}
