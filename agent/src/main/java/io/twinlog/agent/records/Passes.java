package io.twinlog.agent.records;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Protections;
import io.twinlog.agent.log.Attachments;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Protection;
import io.twinlog.core.store.Json;
import java.util.Map;
import java.util.Optional;

/**
 * Notes that a writer has been free to answer beyond its standby's receipts, until it holds its answers again. No failover in
 * that time is lossless, but one can be judged so after a false word to {@code continue-alone}, or with two witnesses. The
 * stored stage does not show it, since an isolated writer degrades without ever getting the lease for that.
 */
final class Passes {
    private static final String KEY = "passed";

    private final Broker broker;

    /** @param sinceTerm see {@link Protection#sinceTerm} */
    record Note(int generation, int sinceTerm) {}

    Passes(Broker broker) {
        this.broker = broker;
    }

    /** Blocks. */
    synchronized void tend() {
        for (Link link : broker.links()) {
            Protection protection = link.state().protection();
            if (!link.state().inOffice() || protection.equals(Protection.NONE)) {
                continue;
            }
            Note now = new Note(link.generation(), protection.sinceTerm());
            Optional<Note> stored = note(broker.view(), link);
            if (stored.equals(Optional.of(now))) {
                continue;
            }
            if (broker.service(Protections.class).holding(link) != Protections.Holding.EVERYTHING) {
                Attachments.store(broker, link, Map.of(KEY, Json.write(now)));
            } else if (stored.isPresent()) {
                Attachments.store(broker, link, Map.of(KEY, ""));
            }
        }
    }

    /** At a rejoin: whether this cluster's generation ended in such a time. */
    static boolean endedInOne(LinkView view, Link link, int generation) {
        return note(view, link).filter(note -> note.generation() == generation).isPresent();
    }

    private static Optional<Note> note(LinkView view, Link link) {
        return view.attachment(link.name(), KEY, Note.class);
    }
}
