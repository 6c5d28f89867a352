package io.twinlog.agent.permissions;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LoadedTransactions;
import io.twinlog.agent.call.Access;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.call.Address;
import io.twinlog.core.link.Link;
import io.twinlog.core.migration.MigratedNames;
import io.twinlog.core.permissions.Placeholders;
import io.twinlog.core.sync.AccessEntry;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Finds the transactional IDs that a cluster's coordinators have under some ACLs. */
public final class UsedIds {
    public static final AccessEntry EVERY_ID =
            Placeholders.beside(List.of("", "", "", "TRANSACTIONAL_ID", "LITERAL", "*"));

    private static final Duration TIMEOUT = Duration.ofSeconds(1);
    private static final int MOST_PER_BROKER = 1_000;

    /** To the other cluster's driver. */
    record GatherIds(List<AccessEntry> acls) implements Call<Ids> {}

    /** To each broker. */
    record ListIds(List<AccessEntry> acls) implements Call<Ids> {}

    record Ids(Set<String> names) {}

    private UsedIds() {}

    static void serve(Broker broker) {
        broker.calls()
                .serveOnDriver(GatherIds.class, Access.NODE, (call, caller) -> new Ids(here(broker, call.acls())));
        broker.calls().serve(ListIds.class, Access.NODE, (call, caller) -> list(broker, call.acls()));
    }

    static CompletableFuture<Ids> ofPeer(Broker broker, Link link, List<AccessEntry> acls) {
        return broker.network().call(Address.peer(link.spec()), new GatherIds(acls), TIMEOUT.multipliedBy(2));
    }

    /** Blocks. */
    public static Set<String> here(Broker broker, List<AccessEntry> acls) {
        ListIds call = new ListIds(acls);
        List<Ids> all = Futures.await(Futures.all(broker.liveBrokers().stream()
                .map(id -> broker.network().call(new Address.Broker(id), call, TIMEOUT))
                .toList()));
        return all.stream().flatMap(some -> some.names().stream()).collect(Collectors.toSet());
    }

    private static Ids list(Broker broker, List<AccessEntry> acls) {
        var logs =
                new LoadedTransactions(broker.requests().apis().txnCoordinator().transactionManager());
        return new Ids(logs.all().stream()
                .flatMap(coordinator -> coordinator.metadataPerTransactionalId().keySet().stream())
                .filter(MigratedNames.guardedBy("TRANSACTIONAL_ID", acls))
                .limit(Math.max(MOST_PER_BROKER, acls.size()))
                .collect(Collectors.toSet()));
    }
}
