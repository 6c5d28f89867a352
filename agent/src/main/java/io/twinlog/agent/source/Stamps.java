package io.twinlog.agent.source;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.Link;
import java.util.stream.Stream;

/** Reads the numbers that {@link Restores} keeps in the names of a link's attachments. */
final class Stamps {
    private Stamps() {}

    static Stream<String> names(LinkView view, Link link, String prefix) {
        return view.attachmentNames(link.name()).stream().filter(name -> name.startsWith(prefix));
    }

    /** 0 if no name has the prefix. */
    static long highest(LinkView view, Link link, String prefix) {
        return names(view, link, prefix)
                .mapToLong(name -> Long.parseLong(name.substring(prefix.length())))
                .max()
                .orElse(0);
    }
}
