package io.twinlog.agent.mirror.writer;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.Link;
import io.twinlog.core.store.Json;
import java.util.Map;

/**
 * The last restore of a link's writer that the operator accepted, as either cluster stores it.
 *
 * @param stamp the one at which the writer went on, above the standby's, see {@link Restores}; 0 if there was none in this generation
 */
public record Acceptance(int generation, long stamp, Stage stage) {
    public static final String KEY = "accepted";

    /** How far the standby has come with it. */
    public enum Stage {
        /** The recovery point stands still, so that all of its pieces can be removed. */
        STOPPING,
        /** The point has begun afresh, and the copies are being compared with the writer's. */
        COMPARING,
        DONE
    }

    public static Acceptance of(LinkView view, Link link) {
        return of(view, link, link.generation());
    }

    public static Acceptance of(LinkView view, Link link, int generation) {
        return view.attachment(link.name(), KEY, Acceptance.class)
                .filter(stored -> stored.generation == generation)
                .orElseGet(() -> new Acceptance(generation, 0, Stage.DONE));
    }

    /** Starts the ID of its event in the writer's history. The stamp follows. */
    static String eventPrefix(Link link) {
        return "restore-accepted-" + link.spec().id() + "-" + link.generation() + "-";
    }

    /** The change of attachments that stores it at a stage. */
    Map<String, String> at(Stage next) {
        return Map.of(KEY, Json.write(new Acceptance(generation, stamp, next)));
    }
}
