package io.twinlog.agent.broker;

import java.util.Map;
import java.util.Set;

/** Which transactional ID has, or had, a producer ID on this cluster. */
public interface ProducerNames {
    /** Blocks. Fails if a producer that nobody knows may be a silent coordinator's. */
    Map<Long, String> find(Set<Long> producerIds);
}
