package io.twinlog.core.call;

import io.twinlog.core.Call;

/** To the driver: the other clusters' sides of the links, as it last heard them. One that it has not heard is left out. */
public record ReadPeerLinks() implements Call<Store.Links> {}
