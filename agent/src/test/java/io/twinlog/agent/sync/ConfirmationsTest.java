package io.twinlog.agent.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Protections;
import io.twinlog.agent.broker.TestBroker;
import io.twinlog.agent.call.ManualLoop;
import io.twinlog.agent.sync.Confirmations.Outcome;
import io.twinlog.agent.sync.StoredChanges.Stored;
import io.twinlog.core.Call;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Network;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.FailoverPolicy;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkMode;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.metadata.ConfigRecord;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.MetadataProvenance;
import org.junit.jupiter.api.Test;

final class ConfirmationsTest implements Protections, Network {
    private static final Duration MOMENT = Duration.ofMillis(100);
    private static final PartitionId LOG = new PartitionId(new UUID(1, 1), 0);

    private final LinkSpec spec = TestBroker.mirrored("main")
            .spec()
            .with(new FailoverPolicy(FailoverPolicy.Mode.OFF, null, 4000, LinkMode.SYNC, 1000));
    private final ManualLoop loop = new ManualLoop();
    private final Queue<CompletableFuture<Stored>> calls = new ArrayDeque<>();
    private Link link = in(1, Phase.WRITING);
    private Holding holding = Holding.EVERYTHING;
    private boolean late;
    private boolean excused;
    private final Confirmations confirmations =
            new Confirmations(name -> link, this, this, loop, () -> excused, any -> false);

    @Test
    void anAnswerSpeaksOnlyForTheChangesThatWereMadeBeforeItsCall() {
        CompletableFuture<Outcome> first = confirmations.metadata(link);
        loop.advance(MOMENT);
        CompletableFuture<Outcome> second = confirmations.metadata(link);
        CompletableFuture<Outcome> third = confirmations.metadata(link);
        loop.advance(MOMENT);

        answer(Positions.NONE);
        assertThat(first).isCompletedWithValue(Outcome.STANDS);
        assertThat(second).isNotDone();

        answer(Positions.NONE);
        assertThat(second).isCompletedWithValue(Outcome.STANDS);
        assertThat(third).isCompletedWithValue(Outcome.STANDS);
        assertThat(calls).isEmpty();
    }

    @Test
    void aSilentStandbyMakesTheLinkLateButOnlyADegradedLeaseLetsTheAnswerGo() {
        CompletableFuture<Outcome> change = confirmations.metadata(link);
        loop.advance(Confirmations.PATIENCE.minus(MOMENT));
        assertThat(late).isFalse();

        loop.advance(Duration.ofSeconds(5));
        assertThat(late).isTrue();
        assertThat(change).isNotDone();

        holding = Holding.UNLESS_LATE;
        loop.advance(MOMENT);
        assertThat(change).isCompletedWithValue(Outcome.STANDS);
    }

    @Test
    void theStandbysTimeBeginsOnceItMayHaveMadeTheLogs() {
        excused = true;
        confirmations.metadata(link);
        loop.advance(Confirmations.PATIENCE.multipliedBy(2));
        excused = false;
        loop.advance(Confirmations.PATIENCE.minus(MOMENT));
        assertThat(late).isFalse();

        loop.advance(Duration.ofSeconds(1));
        assertThat(late).isTrue();
    }

    @Test
    void aStartThatWaitsForTheRecoveryPointTimesOutAndDegradesNothing() {
        CompletableFuture<Outcome> reached = confirmations.starts(link, Map.of(LOG, 4L));
        CompletableFuture<Outcome> beyond = confirmations.starts(link, Map.of(LOG, 5L));
        loop.advance(MOMENT);
        for (int round = 0; round < 1000 && !calls.isEmpty(); round++) {
            answer(new Positions(Map.of(LOG, new Position(4, -1))));
        }

        assertThat(reached).isCompletedWithValue(Outcome.STANDS);
        assertThat(beyond).isCompletedWithValue(Outcome.UNKNOWN);
        assertThat(late).isFalse();
    }

    @Test
    void aRestoredWritersChangeTimesOutAndDegradesNothing() {
        CompletableFuture<Outcome> change = confirmations.metadata(link);
        loop.advance(MOMENT);
        for (int round = 0; round < 1000 && !calls.isEmpty(); round++) {
            calls.remove().complete(new Stored(Positions.NONE, true));
            loop.advance(MOMENT);
        }

        assertThat(change).isCompletedWithValue(Outcome.UNKNOWN);
        assertThat(late).isFalse();
    }

    @Test
    void aDeposedWriterDoesNotAnswerNorOneThatHasRejoinedMeanwhile() {
        CompletableFuture<Outcome> deposed = confirmations.metadata(link);
        link = in(1, Phase.DEPOSED);
        loop.advance(MOMENT);
        assertThat(deposed).isCompletedWithValue(Outcome.DEPOSED);

        CompletableFuture<Outcome> rejoined = confirmations.metadata(in(1, Phase.WRITING));
        link = in(2, Phase.FOLLOWING);
        holding = Holding.NOTHING;
        loop.advance(Confirmations.LIMIT.plus(MOMENT));
        assertThat(rejoined).isCompletedWithValue(Outcome.UNKNOWN);
    }

    @Test
    void aChangeThatNeverCrossedStaysHiddenOnADeposedWriter() {
        LinkView before = viewAfter(MetadataImage.EMPTY);
        UncrossedChanges changes = new UncrossedChanges(confirmations, before);
        MetadataDelta created =
                new MetadataDelta.Builder().setImage(before.image()).build();
        created.replay(new ConfigRecord()
                .setResourceType(ConfigResource.Type.TOPIC.id())
                .setResourceName("orders")
                .setName("retention.ms")
                .setValue("1"));
        LinkView changed = TestBroker.view(created.apply(MetadataProvenance.EMPTY));
        changes.applied(changed, created);

        link = in(1, Phase.DEPOSED);
        changes.applied(
                viewAfter(changed.image()),
                new MetadataDelta.Builder().setImage(changed.image()).build());
        loop.advance(MOMENT);
        assertThat(changes.crossed(link)).isSameAs(before.image());
        assertThat(changes.crossed(in(2, Phase.REJOINING))).isNull();
    }

    /** With the link as it is now. */
    private LinkView viewAfter(MetadataImage image) {
        MetadataDelta delta = new MetadataDelta.Builder().setImage(image).build();
        new Store.CommitLink(link.at(), link, Map.of())
                .changes(image.configs().configMapForResource(LinkView.STATE))
                .forEach((name, value) -> delta.replay(new ConfigRecord()
                        .setResourceType(LinkView.STATE.type().id())
                        .setResourceName(LinkView.STATE.name())
                        .setName(name)
                        .setValue(value)));
        return TestBroker.view(delta.apply(MetadataProvenance.EMPTY));
    }

    private void answer(Positions starts) {
        calls.remove().complete(new Stored(starts));
        loop.advance(MOMENT);
    }

    private Link in(int generation, Phase phase) {
        return new Link(spec, new LinkState(generation, phase, 0));
    }

    @Override
    @SuppressWarnings("unchecked")
    public <R> CompletableFuture<R> call(Address to, Call<R> call, Duration timeout) {
        CompletableFuture<Stored> answer = new CompletableFuture<>();
        calls.add(answer);
        return (CompletableFuture<R>) answer;
    }

    @Override
    public Holding holding(Link seen) {
        return holding;
    }

    @Override
    public void late(Link seen, String why) {
        late = true;
    }

    @Override
    public void stalled(Link link, String why) {
        throw new AssertionError("A change that has waited too long degrades the link by itself.");
    }

    @Override
    public void onChange(Runnable listener) {}
}
