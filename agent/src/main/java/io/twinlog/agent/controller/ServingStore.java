package io.twinlog.agent.controller;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Serving;
import io.twinlog.core.link.StateCodec;
import io.twinlog.core.store.Json;
import io.twinlog.core.sync.ProducerIdRanges;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.metadata.EndTransactionRecord;
import org.apache.kafka.server.common.ApiMessageAndVersion;

/** Keeps {@link Serving} in the metadata log. */
public final class ServingStore {
    private final MetadataLog log;

    ServingStore(MetadataLog log) {
        this.log = log;
    }

    /** The first records of a metadata log, with the mark of a new cluster inside their transaction. */
    public static List<ApiMessageAndVersion> closedFromTheStart(List<ApiMessageAndVersion> bootstrap) {
        Batch mark = new Batch();
        write(Map.of(), Serving.NEW, mark);
        List<ApiMessageAndVersion> records = new ArrayList<>(bootstrap);
        int last = records.size() - 1;
        records.addAll(records.get(last).message() instanceof EndTransactionRecord ? last : last + 1, mark.records());
        return records;
    }

    CompletableFuture<Serving> open() {
        return change("OpenCluster", Serving::opened);
    }

    /** Only a cluster that was prepared for a link has a range of producer IDs of its own, and it never loses that. */
    CompletableFuture<Serving> await(Serving.AwaitLinks call) {
        return change("AwaitLinks", before -> {
            Set<UUID> missing = new HashSet<>(call.links());
            log.links().forEach(link -> missing.remove(link.spec().id()));
            return before.awaiting(
                    missing,
                    !call.deletionWouldShow()
                            && !ProducerIdRanges.isShared(log.quorum().nextProducerId()));
        });
    }

    void linked(Link link, Batch batch) {
        write(settings(), stored().linked(link.spec().id()), batch);
    }

    void deleted(Link link, Batch batch) {
        write(settings(), stored().deleted(link.spec().id()), batch);
    }

    private CompletableFuture<Serving> change(String name, UnaryOperator<Serving> rule) {
        return log.write(name, batch -> {
                    Serving before = stored();
                    write(settings(), rule.apply(before), batch);
                    return before;
                })
                .thenApply(MetadataLog.Written::answer);
    }

    private Serving stored() {
        return StateCodec.attachment(settings(), Serving.OWNER, Serving.KEY)
                .map(json -> Json.read(json, Serving.class))
                .orElse(Serving.OPEN);
    }

    private Map<String, String> settings() {
        return log.quorum().settings(LinkView.STATE);
    }

    private static void write(Map<String, String> settings, Serving next, Batch batch) {
        String json = next.equals(Serving.OPEN) ? "" : Json.write(next);
        LinkStore.write(StateCodec.changes(settings, Serving.OWNER, Map.of(Serving.KEY, json)), batch);
    }
}
