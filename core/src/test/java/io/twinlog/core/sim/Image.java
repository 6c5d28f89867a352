package io.twinlog.core.sim;

import io.twinlog.core.link.Link;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One state of a cluster's metadata log.
 *
 * @param links the one link, or none
 * @param plainWriter whether applications write here while there is no link
 */
record Image(long offset, List<Link> links, Map<String, String> attachments, Set<Integer> live, boolean plainWriter) {
    Link link() {
        return links.isEmpty() ? null : links.get(0);
    }
}
