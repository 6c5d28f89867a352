package org.apache.kafka.controller;

import io.twinlog.agent.broker.Private;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData.ScramCredentialDeletion;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.metadata.authorizer.StandardAcl;
import org.apache.kafka.server.authorizer.AclCreateResult;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.jspecify.annotations.Nullable;

/** As {@link TwinlogQuorum}, for the controller's ACLs, quotas and credentials. For the controller's thread. */
public final class TwinlogPermissions {
    private static final Field MAX_RECORDS_PER_BATCH = Private.field(QuorumController.class, "maxRecordsPerBatch");

    /** Kafka 4.3's lacks the last argument. */
    private static final Method CREATE_ACLS = Arrays.stream(AclControlManager.class.getDeclaredMethods())
            .filter(method -> method.getName().equals("createAcls"))
            .findFirst()
            .orElseThrow();

    private static final Field ACL_CONTROL_MANAGER = Private.field(QuorumController.class, "aclControlManager");
    private static final Field SCRAM_CONTROL_MANAGER = Private.field(QuorumController.class, "scramControlManager");
    private static final Field CLIENT_QUOTA_CONTROL_MANAGER =
            Private.field(QuorumController.class, "clientQuotaControlManager");
    private static final Field FEATURE_CONTROL = Private.field(QuorumController.class, "featureControl");
    private static final Field CONFIG_DATA = Private.field(ConfigurationControlManager.class, "configData");
    private static final Field STATIC_CONFIG = Private.field(ConfigurationControlManager.class, "staticConfig");

    private final QuorumController controller;
    private final int kafkasBatchRecords;
    private final AclControlManager acls;
    private final ScramControlManager credentials;
    private final ClientQuotaControlManager quotas;
    private final FeatureControlManager features;
    private final Map<?, ?> settings;
    private final Map<?, ?> nodeSettings;

    public TwinlogPermissions(QuorumController controller) {
        this.controller = controller;
        kafkasBatchRecords = Private.get(MAX_RECORDS_PER_BATCH, controller, Integer.class);
        acls = Private.get(ACL_CONTROL_MANAGER, controller, AclControlManager.class);
        credentials = Private.get(SCRAM_CONTROL_MANAGER, controller, ScramControlManager.class);
        quotas = Private.get(CLIENT_QUOTA_CONTROL_MANAGER, controller, ClientQuotaControlManager.class);
        features = Private.get(FEATURE_CONTROL, controller, FeatureControlManager.class);
        settings = Private.get(CONFIG_DATA, controller.configurationControl(), Map.class);
        nodeSettings = Private.get(STATIC_CONFIG, controller.configurationControl(), Map.class);
    }

    /**
     * Lets a function add to the records that one of Kafka's operations plans, or refuse them. They then make one batch,
     * so the function must bound their bytes. For any thread.
     */
    public Object reviewed(Object operation, UnaryOperator<List<ApiMessageAndVersion>> review) {
        return reviewed((QuorumController.ControllerWriteOperation<?>) operation, review);
    }

    private <T> QuorumController.ControllerWriteOperation<T> reviewed(
            QuorumController.ControllerWriteOperation<T> operation, UnaryOperator<List<ApiMessageAndVersion>> review) {
        return new QuorumController.ControllerWriteOperation<>() {
            @Override
            public ControllerResult<T> generateRecordsAndResult() throws Exception {
                return reviewedPlan(operation.generateRecordsAndResult(), review);
            }

            @Override
            public void processBatchEndOffset(long offset) {
                operation.processBatchEndOffset(offset);
            }
        };
    }

    /** The same for a {@link ControllerResult} that the controller's thread has just planned. */
    public Object reviewedPlan(Object planned, UnaryOperator<List<ApiMessageAndVersion>> review) {
        return reviewedPlan((ControllerResult<?>) planned, review);
    }

    private <T> ControllerResult<T> reviewedPlan(
            ControllerResult<T> planned, UnaryOperator<List<ApiMessageAndVersion>> review) {
        List<ApiMessageAndVersion> records = review.apply(planned.records());
        boolean noted = records.size() != planned.records().size();
        // Kafka reads this right after the plan. Its log and its readers limit only a batch's bytes.
        limitBatch(noted ? Math.max(kafkasBatchRecords, records.size()) : kafkasBatchRecords);
        return noted ? ControllerResult.atomicOf(records, planned.response()) : planned;
    }

    private void limitBatch(int records) {
        Private.run(() -> {
            MAX_RECORDS_PER_BATCH.setInt(controller, records);
            return records;
        });
    }

    public Map<Uuid, StandardAcl> acls() {
        return acls.idToAcl();
    }

    public Map<?, ?> nodeSettings() {
        return nodeSettings;
    }

    /** Without a copy of the resource's other settings. */
    public @Nullable String setting(ConfigResource resource, String name) {
        return settings.get(resource) instanceof Map<?, ?> all ? (String) all.get(name) : null;
    }

    public boolean hasCredential(String user, ScramMechanism mechanism) {
        return credentials
                .validateDeletion(new ScramCredentialDeletion().setName(user).setMechanism(mechanism.type()))
                .isSuccess();
    }

    /** Kafka 4.3 stores a subnet as an ACL's host, and compares it as text. For any thread. */
    public static boolean neverMatches(String host) {
        return CREATE_ACLS.getParameterCount() == 1 && host.contains("/");
    }

    /** Empty if it exists. */
    public List<ApiMessageAndVersion> planAcl(AclBinding acl) {
        if (neverMatches(acl.entry().host())) {
            throw new UnsupportedVersionException("Kafka 4.3 does not apply an ACL whose host is a subnet.");
        }
        Object[] arguments = {List.of(acl), features.metadataVersionOrThrow()};
        ControllerResult<?> result = (ControllerResult<?>)
                Private.run(() -> CREATE_ACLS.invoke(acls, Arrays.copyOf(arguments, CREATE_ACLS.getParameterCount())));
        var refusal = ((AclCreateResult) ((List<?>) result.response()).get(0)).exception();
        if (refusal.isPresent()) {
            throw refusal.get();
        }
        return result.records();
    }

    public List<ApiMessageAndVersion> planQuota(ClientQuotaAlteration change) {
        var result = quotas.alterClientQuotas(List.of(change));
        ApiError error = result.response().getOrDefault(change.entity(), ApiError.NONE);
        if (error.isFailure()) {
            throw error.exception();
        }
        return result.records();
    }
}
