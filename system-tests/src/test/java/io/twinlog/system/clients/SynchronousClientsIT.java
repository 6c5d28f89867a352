package io.twinlog.system.clients;

import io.twinlog.core.link.LinkMode;

/** The same applications on a default link, whose failover must lose nothing that they were told. */
class SynchronousClientsIT extends RunningClientsIT {
    @Override
    LinkMode mode() {
        return LinkMode.SYNC;
    }
}
