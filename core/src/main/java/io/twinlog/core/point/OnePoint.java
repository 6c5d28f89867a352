package io.twinlog.core.point;

import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Loop;
import io.twinlog.core.call.Network;
import io.twinlog.core.link.Link;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Follows the points of a standby that keeps none, until one whole point is stored. Runs on the loop. */
public final class OnePoint implements Standby {
    private final Standby standby;
    private final CompletableFuture<Done> stored = new CompletableFuture<>();

    private OnePoint(Standby standby) {
        this.standby = standby;
    }

    public static CompletableFuture<Done> take(Standby standby, int generation, Duration limit) {
        OnePoint one = new OnePoint(standby);
        PointFollower follower = new PointFollower(one, generation, true);
        follower.firstPoint().thenAccept(one.stored::complete);
        standby.loop()
                .schedule(
                        limit,
                        () -> one.stored.completeExceptionally(new NoAnswer("the writer has given no recovery point: "
                                + String.join("; ", follower.progress().obstacles()))));
        follower.start(Duration.ZERO);
        return one.stored;
    }

    @Override
    public @Nullable Link link() {
        return stored.isDone() ? null : standby.link();
    }

    @Override
    public Network network() {
        return standby.network();
    }

    @Override
    public Loop loop() {
        return standby.loop();
    }

    @Override
    public Layout layout() {
        return standby.layout();
    }

    @Override
    public StoredPoint stored() {
        return standby.stored();
    }

    @Override
    public String newName() {
        return standby.newName();
    }
}
