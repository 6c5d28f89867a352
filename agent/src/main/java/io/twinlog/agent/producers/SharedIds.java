package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.call.Access;
import io.twinlog.core.Call;
import io.twinlog.core.sync.ProducerIdRanges;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Fences a new standby's transactional producers whose IDs the writer may have issued too. No connection shows an idle one,
 * and after a flip its markers would end the transactions of the writer's producer of that ID.
 */
public final class SharedIds {
    /**
     * To each broker of a cluster that is about to take in another's topics.
     *
     * @param among the producer IDs that can clash; null for all
     */
    public record FenceSharedIds(@Nullable Set<Long> among) implements Call<Fenced> {}

    /**
     * @param done the partitions of the transaction log that this broker has looked through
     * @param unfinished the transactional IDs that were left, since they are in a transaction
     */
    public record Fenced(Set<Integer> done, List<String> unfinished) {}

    private SharedIds() {}

    static void serve(Broker broker) {
        broker.calls().serve(FenceSharedIds.class, Access.NODE, (call, caller) -> fence(broker, call.among()));
    }

    private static Fenced fence(Broker broker, @Nullable Set<Long> among) {
        Set<Integer> led = Shard.led(broker).keySet();
        List<String> unfinished = new ArrayList<>();
        for (int index : led) {
            Shard shard = Shard.loaded(broker, index);
            shard.replace(shard.entries().stream().map(Entry::name).toList(), (name, present) -> {
                if (present == null
                        || !ProducerIdRanges.isShared(present.id().producerId())
                        || (among != null && !among.contains(present.id().producerId()))) {
                    return null;
                }
                if (!present.id().isIdle()) {
                    unfinished.add(name);
                    return null;
                }
                return present.with(present.id().fenced());
            });
        }
        return new Fenced(led, unfinished);
    }
}
