package io.twinlog.core.point;

import io.twinlog.core.call.Loop;
import io.twinlog.core.call.Network;
import io.twinlog.core.link.Link;
import org.jspecify.annotations.Nullable;

/** One link's standby cluster, as its driver sees it. */
public interface Standby {
    Network network();

    Loop loop();

    /** The link as it now is; null once this broker should no longer follow this generation of it. */
    @Nullable
    Link link();

    Layout layout();

    StoredPoint stored();

    /** A name that no other piece of a point has. */
    String newName();
}
