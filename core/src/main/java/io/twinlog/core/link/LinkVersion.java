package io.twinlog.core.link;

import java.util.UUID;

/** One exact state of one link on one cluster. */
public record LinkVersion(String name, UUID id, long version) {}
