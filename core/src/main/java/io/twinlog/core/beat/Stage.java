package io.twinlog.core.beat;

/** How far a record has come on the standby. */
enum Stage {
    ARRIVED,
    REPLICATED,
    KEPT;

    long end(Extent copy) {
        return switch (this) {
            case ARRIVED -> copy.arrived();
            case REPLICATED -> copy.replicated();
            case KEPT -> copy.kept();
        };
    }
}
