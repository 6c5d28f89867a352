package io.twinlog.core.link;

import io.twinlog.core.store.Json;
import java.util.HashMap;
import java.util.Map;

/** Stored on a writer whose standby must copy topics from nothing before the link can be protected again. */
public record FirstCopy(int generation, int term) {
    /** The name of the attachment. */
    public static final String KEY = "first-copy";

    /** These attachments, and the note for a writer in this state. */
    public static Map<String, String> noted(Link writer, Map<String, String> others) {
        Map<String, String> all = new HashMap<>(others);
        all.put(
                KEY,
                Json.write(new FirstCopy(writer.generation(), writer.state().term())));
        return all;
    }

    /** Whether the writer has not held its answers since. */
    public boolean lasts(Link writer) {
        Protection protection = writer.state().protection();
        return writer.generation() == generation && protection.degraded() && protection.sinceTerm() <= term;
    }
}
