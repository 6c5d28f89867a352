package io.twinlog.agent.controller;

import io.twinlog.core.Futures;
import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Links;
import io.twinlog.core.link.Phase;
import io.twinlog.core.sync.Names;
import io.twinlog.core.sync.TopicSettings;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.metadata.ConfigRecord;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What clients may do to linked topics. It runs inside Kafka's own operations, where any exception but an
 * {@link ApiException} would make the controller resign, so a failure becomes a refusal.
 */
public final class TopicGuard {
    private static final Logger LOG = LoggerFactory.getLogger(TopicGuard.class);
    private static final String CREATE = "create";
    private static final Set<String> NOT_REPEATABLE = Set.of("createTopics", "createPartitions", "deleteTopics");

    private final MetadataLog log;
    private final PassedLeases leases;
    private final RefusedChanges refused;
    private final TieringRules tiering;

    /** Of the operation that is being planned. */
    private @Nullable ApiError toBeRepeated;

    TopicGuard(MetadataLog log, PassedLeases leases, RefusedChanges refused) {
        this.refused = refused;
        this.log = log;
        this.leases = leases;
        tiering = new TieringRules(log);
    }

    /**
     * A broker forwards the whole request again if one part lacked the lease, so no other part may have taken effect. Its
     * client would be told that its new topics exist already.
     */
    List<ApiMessageAndVersion> review(String operation, List<ApiMessageAndVersion> records) {
        ApiError repeated = toBeRepeated;
        toBeRepeated = null;
        if (repeated != null && !records.isEmpty() && NOT_REPEATABLE.contains(operation)) {
            throw repeated.exception();
        }
        return records;
    }

    Optional<ApiError> create(String topic) {
        return check(() -> {
            List<String> covering = log.links().stream()
                    .filter(link -> link.spec().coversTopic(topic)
                            || link.claims().stream().anyMatch(claim -> claim.coversTopic(topic)))
                    .map(Link::name)
                    .toList();
            return covering.size() > 1
                    ? refuse("Links " + Names.some(covering) + " would each cover " + topic
                            + "; exclude it from all but one with 'twinlog link alter'.")
                    : readOnly(topic, CREATE);
        });
    }

    Optional<ApiError> grow(String topic) {
        return check(() -> Internal.isInternal(topic) && !log.links().isEmpty()
                ? refuse("Twinlog's links depend on the partition count of " + topic
                        + "; delete every link before changing it.")
                : readOnly(topic, "add partitions to"));
    }

    Optional<ApiError> delete(Uuid id) {
        return check(() -> log.quorum()
                .topicName(id)
                .flatMap(topic -> Internal.isInternal(topic) && !log.links().isEmpty()
                        ? refuse("Twinlog's links depend on " + topic + "; delete every link before this topic.")
                        : readOnly(topic, "delete")
                                .or(() -> tiering.refuseDeletion(topic)
                                        .filter(any -> owner(topic).isPresent())
                                        .flatMap(TopicGuard::refuse))));
    }

    Optional<ApiError> configure(
            ConfigResource resource,
            List<ApiMessageAndVersion> set,
            List<ApiMessageAndVersion> removed,
            boolean creating) {
        if (resource.type() != ConfigResource.Type.TOPIC) {
            return Optional.empty();
        }
        String topic = resource.name();
        return check(() -> {
            List<ConfigRecord> changes = Stream.concat(set.stream(), removed.stream())
                    .map(record -> (ConfigRecord) record.message())
                    .toList();
            Optional<String> ofTiering = tiering.refuseChange(topic, changes)
                    .filter(any -> owner(topic).isPresent());
            if (ofTiering.isPresent()) {
                return refuse(ofTiering.get());
            }
            return creating || changes.stream().allMatch(change -> TopicSettings.isLocal(change.name()))
                    ? Optional.empty()
                    : readOnly(topic, "reconfigure");
        });
    }

    /**
     * A replica that is out of sync may lack records of the recovery point, or still hold a suffix. On an old writer it
     * would destroy the suffix before the rejoin has saved it.
     */
    Optional<ApiError> electUncleanly(String topic) {
        return check(() -> owner(topic).flatMap(link -> {
            boolean shadow = MetadataLog.isShadow(link.spec(), topic);
            if (leases.holds(link) && !shadow) {
                return Optional.empty();
            }
            if (link.state().inOffice() && !shadow) {
                leases.electWithNextLease();
            }
            return link.phase().takesWrites() && !shadow
                    ? Optional.of(leases.refusal(link, "Cannot elect a leader of " + topic + " uncleanly"))
                    : refuse(
                            "A standby's copy of " + topic
                                    + " never elects a leader uncleanly; start the brokers that held its in-sync replicas, with empty disks if need be, and order a preferred election.");
        }));
    }

    /** Puts the partitions that Kafka has just planned, from the given record on, into their band. */
    void startInBand(String topic, List<ApiMessageAndVersion> records, int from) {
        try {
            int floor = Epochs.floor(log.links(), topic);
            for (ApiMessageAndVersion record : records.subList(from, records.size())) {
                if (record.message() instanceof PartitionRecord partition) {
                    partition.setLeaderEpoch(floor);
                }
            }
        } catch (RuntimeException e) {
            // Kafka's list gives no view that can be changed.
            while (records.size() > from) {
                records.remove(records.size() - 1);
            }
            throw failed(e).exception();
        }
    }

    private Optional<Link> owner(String topic) {
        return log.links().stream()
                .filter(link -> link.spec().coversTopic(topic) || MetadataLog.isShadow(link.spec(), topic))
                .findFirst();
    }

    private Optional<ApiError> readOnly(String topic, String verb) {
        if (Internal.isTwinlogs(topic) && (verb.equals(CREATE) || !log.links().isEmpty())) {
            return refuse("Cannot " + verb + " " + topic + ": names that start with " + Internal.PREFIX
                    + " are Twinlog's own.");
        }
        String what = "Cannot " + verb + " " + topic;
        if (log.isMigrating(topic)) {
            return refuse(what + " here: a migration is copying it; do it on the source, or after the cut-over.");
        }
        if (Links.transfer(log.links())
                .filter(moving -> moving.movesTopic(topic))
                .isPresent()) {
            toBeRepeated = new ApiError(Errors.NOT_CONTROLLER, what + " while it moves to another link; try again.");
            return Optional.of(toBeRepeated);
        }
        return owner(topic)
                .filter(link -> !leases.holds(link))
                .flatMap(link -> link.phase().takesWrites()
                        ? Optional.of(lacksLease(link, what))
                        : refuseOnStandby(link, verb + " " + topic));
    }

    private ApiError lacksLease(Link link, String what) {
        ApiError refusal = leases.refusal(link, what);
        if (refusal.is(Errors.NOT_CONTROLLER)) {
            toBeRepeated = refusal;
        }
        return refusal;
    }

    private Optional<ApiError> refuseOnStandby(Link link, String change) {
        // Clients that a switchover has overtaken repeat their changes too, but only until they find the writer.
        if (link.phase() == Phase.FOLLOWING) {
            refused.note(link, change, null);
            refused.store();
        }
        return refuse("Cannot " + change + notWriter(link));
    }

    private static Optional<ApiError> refuse(String reason) {
        return Optional.of(new ApiError(Errors.POLICY_VIOLATION, reason));
    }

    static String notWriter(Link link) {
        return " here: link " + link.name() + " covers it and this cluster is not the writer; do it on the writer.";
    }

    private Optional<ApiError> check(Supplier<Optional<ApiError>> rule) {
        try {
            return log.inOwnOperation() ? Optional.empty() : rule.get();
        } catch (RuntimeException e) {
            return Optional.of(failed(e));
        }
    }

    static ApiError failed(RuntimeException e) {
        LOG.error("Cannot tell whether a topic is linked, so the change is refused", e);
        return new ApiError(Errors.POLICY_VIOLATION, "Twinlog cannot read its links: " + Futures.message(e));
    }
}
