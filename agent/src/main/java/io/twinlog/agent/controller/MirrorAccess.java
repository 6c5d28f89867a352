package io.twinlog.agent.controller;

import io.twinlog.core.Futures;
import io.twinlog.core.call.Done;
import io.twinlog.core.sync.AccessEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData.ScramCredentialDeletion;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.controller.Controller;
import org.apache.kafka.controller.TwinlogQuorum;

/** Applies the writer's ACLs, quotas and credentials, through Kafka's own operations wherever one exists. */
final class MirrorAccess {
    private final MetadataLog log;
    private final Controller controller;

    MirrorAccess(MetadataLog log) {
        this.log = log;
        this.controller = log.quorum().controller();
    }

    CompletableFuture<ControllerCalls.Applied> apply(ControllerCalls.MirrorAccess call) {
        Map<String, String> refused = new ConcurrentHashMap<>();
        return log.write("MirrorAccess", batch -> putCredentials(call, batch))
                .thenCompose(written -> {
                    List<CompletableFuture<?>> steps = new ArrayList<>();
                    steps.add(putAcls(only(AccessEntry.Kind.ACL, call.put()), refused));
                    steps.add(controller.deleteAcls(
                            TwinlogQuorum.context(),
                            only(AccessEntry.Kind.ACL, call.remove()).stream()
                                    .map(entry ->
                                            AccessCodec.acl(entry).toBinding().toFilter())
                                    .toList()));
                    // Kafka takes one change of an entity, or of a user, at a time.
                    only(AccessEntry.Kind.QUOTA, call.put())
                            .forEach(entry -> steps.add(alterQuota(entry, false, refused)));
                    only(AccessEntry.Kind.QUOTA, call.remove())
                            .forEach(entry -> steps.add(alterQuota(entry, true, refused)));
                    only(AccessEntry.Kind.SCRAM, call.remove()).forEach(entry -> steps.add(removeCredential(entry)));
                    steps.add(alterGroups(call, refused));
                    return CompletableFuture.allOf(steps.toArray(CompletableFuture[]::new));
                })
                .thenCompose(done -> log.write("Barrier", batch -> refused))
                .thenApply(written -> new ControllerCalls.Applied(written.offset(), written.answer()));
    }

    /** Kafka's operation needs the salted password, which the writer does not keep. */
    private Done putCredentials(ControllerCalls.MirrorAccess call, Batch batch) {
        log.mirroringAt(call.link());
        only(AccessEntry.Kind.SCRAM, call.put()).forEach(entry -> batch.add(AccessCodec.credential(entry)));
        return Done.DONE;
    }

    private CompletableFuture<?> removeCredential(AccessEntry entry) {
        var deletion = new ScramCredentialDeletion()
                .setName(entry.key().get(0))
                .setMechanism(AccessCodec.mechanism(entry).type());
        return controller.alterUserScramCredentials(
                TwinlogQuorum.context(), new AlterUserScramCredentialsRequestData().setDeletions(List.of(deletion)));
    }

    private CompletableFuture<?> putAcls(List<AccessEntry> acls, Map<String, String> refused) {
        return controller
                .createAcls(
                        TwinlogQuorum.context(),
                        acls.stream()
                                .map(entry -> AccessCodec.acl(entry).toBinding())
                                .toList())
                .thenAccept(results -> {
                    for (int i = 0; i < acls.size(); i++) {
                        String acl = acls.get(i).toString();
                        results.get(i).exception().ifPresent(e -> refused.put(acl, Futures.message(e)));
                    }
                });
    }

    private CompletableFuture<?> alterQuota(AccessEntry entry, boolean remove, Map<String, String> refused) {
        return controller
                .alterClientQuotas(TwinlogQuorum.context(), List.of(AccessCodec.quota(entry, remove)), false)
                .thenAccept(results -> results.values().stream()
                        .filter(ApiError::isFailure)
                        .forEach(error -> refused.put(entry.toString(), error.messageWithFallback())));
    }

    /** A group's settings change together, since Kafka checks them against each other. */
    private CompletableFuture<?> alterGroups(ControllerCalls.MirrorAccess call, Map<String, String> refused) {
        Map<ConfigResource, Map<String, Map.Entry<AlterConfigOp.OpType, String>>> changes = new HashMap<>();
        BiConsumer<AccessEntry, AlterConfigOp.OpType> change = (entry, operation) -> changes.computeIfAbsent(
                        new ConfigResource(
                                ConfigResource.Type.GROUP, entry.key().get(0)),
                        group -> new HashMap<>())
                .put(entry.key().get(1), Map.entry(operation, entry.value()));
        only(AccessEntry.Kind.GROUP_SETTING, call.put())
                .forEach(entry -> change.accept(entry, AlterConfigOp.OpType.SET));
        only(AccessEntry.Kind.GROUP_SETTING, call.remove())
                .forEach(entry -> change.accept(entry, AlterConfigOp.OpType.DELETE));
        return controller
                .incrementalAlterConfigs(TwinlogQuorum.context(), changes, false, false)
                .thenAccept(results -> results.forEach((group, error) -> {
                    if (error.isFailure()) {
                        refused.put("the settings of group " + group.name(), error.messageWithFallback());
                    }
                }));
    }

    private static List<AccessEntry> only(AccessEntry.Kind kind, List<AccessEntry> entries) {
        return entries.stream().filter(entry -> entry.kind() == kind).toList();
    }
}
