package io.twinlog.agent.receipts;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Protections;
import io.twinlog.agent.call.Ticker;
import io.twinlog.agent.mirror.Mirror;
import io.twinlog.agent.point.CopyReceipts;
import io.twinlog.core.call.Loop;
import io.twinlog.core.link.Link;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.image.MetadataDelta;

/** The data path of zero-loss topics, on both sides. See journal/receipts.md. */
public final class Receipts implements Component {
    private static final Duration WHILE_ALIGNING = Duration.ofMillis(20);
    private static final Duration OTHERWISE = Duration.ofMillis(250);

    private final Broker broker;
    private final CopyReceipts receipts;
    private final Mirror mirror;
    private final Ledgers ledgers;
    private final Map<String, Sender> senders = new ConcurrentHashMap<>();
    private final Loop loop;
    private final Ticker ticker;
    /** The mirror makes its copies a moment later. */
    private volatile long ledAnewNanos = System.nanoTime();

    public Receipts(Broker broker, Protections protections, CopyReceipts receipts, Mirror mirror) {
        this.broker = broker;
        this.receipts = receipts;
        this.mirror = mirror;
        ledgers = new Ledgers(broker, protections, mirror.shortfalls);
        loop = broker.threads().loop("receipt-senders");
        ticker = new Ticker(loop, WHILE_ALIGNING, OTHERWISE, this::tend);
        ReceiptHooks.install(
                new HeldWrites(broker, ledgers), new HeldCommits(broker, ledgers), new HeldReads(broker, ledgers));
    }

    @Override
    public void beforeMetadata(LinkView previous, LinkView view) {
        if (movesLeaders(previous, view)) {
            ledgers.leadersChanged(view);
        }
    }

    @Override
    public void afterMetadata(LinkView previous, LinkView view, MetadataDelta delta) {
        if (movesLeaders(previous, view)) {
            ledgers.leadersChanged(view);
            if (view.links().stream().anyMatch(Sender::isNeeded)) {
                ledAnewNanos = System.nanoTime();
                ticker.wake();
            }
        }
        if (delta.configsDelta() != null) {
            senders.values().forEach(Sender::stored);
        }
    }

    @Override
    public void stop() {
        ticker.stop();
        loop.execute(() -> senders.values().forEach(Sender::stop));
    }

    private static boolean movesLeaders(LinkView previous, LinkView view) {
        return previous.image().topics() != view.image().topics()
                || previous.image().cluster() != view.image().cluster()
                || !previous.links().equals(view.links());
    }

    private boolean tend() {
        LinkView view = broker.view();
        senders.entrySet().removeIf(sender -> {
            boolean ended = !sender.getValue().serves(view.link(sender.getKey()));
            if (ended) {
                sender.getValue().stop();
            }
            return ended;
        });
        boolean aligning = System.nanoTime() - ledAnewNanos < OTHERWISE.toNanos();
        for (Link link : view.links()) {
            if (Sender.isNeeded(link)) {
                aligning |= senders.computeIfAbsent(
                                link.name(), name -> new Sender(broker, receipts, link, ticker::wake))
                        .tend(link, mirror.copies(link));
            }
        }
        return aligning;
    }
}
