package io.twinlog.core.call;

import io.twinlog.core.Call;
import java.util.Set;

/** The linked topics of which one broker has compacted a replica, whatever their policy is now. */
public record Cleaned(Set<String> topics) {
    /** To any broker, from release 0.3.1 on. */
    public record ListCleaned() implements Call<Cleaned> {}
}
