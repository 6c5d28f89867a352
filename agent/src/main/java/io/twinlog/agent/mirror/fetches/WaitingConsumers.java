package io.twinlog.agent.mirror.fetches;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Leader;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import org.apache.kafka.server.purgatory.DelayedOperation;
import org.apache.kafka.server.storage.log.FetchParams;

/** Answers consumers' waiting fetches at a handover, of which they would otherwise hear only after their fetch.max.wait.ms. */
public final class WaitingConsumers {
    private static final ThreadLocal<Boolean> ANSWERING = ThreadLocal.withInitial(() -> false);

    private WaitingConsumers() {}

    public static void answerAtHandover(Broker broker, LinkView previous, LinkView view) {
        for (Link link : view.links()) {
            Link before = previous.link(link.name());
            if (before != null && before.phase() == Phase.FENCED && link.phase().mirrors()) {
                broker.threads().workers().execute(() -> answer(broker, link));
            }
        }
    }

    private static void answer(Broker broker, Link link) {
        ANSWERING.set(true);
        try {
            Leader.of(broker, link).forEach(Leader::wakeReaders);
        } finally {
            ANSWERING.remove();
        }
    }

    /** For a fetch that has been woken. Returns whether it is now answered. */
    public static boolean answered(FetchParams fetch, DelayedOperation operation) {
        boolean due = !fetch.isFromFollower() && ANSWERING.get();
        if (due) {
            operation.forceComplete();
        }
        return due;
    }
}
