package io.twinlog.agent.protocol;

import io.twinlog.agent.NodeSettings;
import io.twinlog.agent.call.WitnessTransport;
import io.twinlog.core.Call;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.LeaseCalls;
import io.twinlog.core.link.Link;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A backup from before a change of witness still names the former one, whose leases and seals bind nobody else. Only the
 * settings file, which is on none of the restored disks, can say so. Such a witness then counts as silent.
 */
final class FormerWitnesses implements WitnessTransport {
    private final WitnessTransport transport;
    private final Supplier<Set<String>> setting;
    private final Supplier<List<Link>> links;
    private volatile Set<String> former;

    FormerWitnesses(WitnessTransport transport, Supplier<Set<String>> setting, Supplier<List<Link>> links) {
        this.transport = transport;
        this.setting = setting;
        this.links = links;
        former = setting.get();
    }

    /** Not at each call, since a lease must not wait for a disk. */
    void reload() {
        former = setting.get();
    }

    /** One that no link names may still be told that it was replaced. A new choice is tried with a request for a lease. */
    @Override
    public <R> CompletableFuture<R> call(Address.Witness to, Call<R> call, Duration timeout) {
        if (former.contains(to.url())
                && (call instanceof LeaseCalls.AskWitness
                        || links.get().stream()
                                .anyMatch(link -> link.spec().witness().equals(to.url())))) {
            return CompletableFuture.failedFuture(new NoAnswer(
                    "the broker's settings file lists " + to.url() + " under " + NodeSettings.FORMER_WITNESSES));
        }
        return transport.call(to, call, timeout);
    }
}
