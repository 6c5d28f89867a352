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
    /** Kafka's limit on one batch. */
    private static final int MAX_ATOMIC_RECORDS = 10_000;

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

    private final AclControlManager acls;
    private final ScramControlManager credentials;
    private final ClientQuotaControlManager quotas;
    private final FeatureControlManager features;
    private final Map<?, ?> settings;
    private final Map<?, ?> nodeSettings;

    public TwinlogPermissions(QuorumController controller) {
        acls = Private.get(ACL_CONTROL_MANAGER, controller, AclControlManager.class);
        credentials = Private.get(SCRAM_CONTROL_MANAGER, controller, ScramControlManager.class);
        quotas = Private.get(CLIENT_QUOTA_CONTROL_MANAGER, controller, ClientQuotaControlManager.class);
        features = Private.get(FEATURE_CONTROL, controller, FeatureControlManager.class);
        settings = Private.get(CONFIG_DATA, controller.configurationControl(), Map.class);
        nodeSettings = Private.get(STATIC_CONFIG, controller.configurationControl(), Map.class);
    }

    /** Lets a function add to the records that one of Kafka's operations plans, or refuse them. For any thread. */
    public static Object reviewed(Object operation, UnaryOperator<List<ApiMessageAndVersion>> review) {
        return reviewed((QuorumController.ControllerWriteOperation<?>) operation, review);
    }

    private static <T> QuorumController.ControllerWriteOperation<T> reviewed(
            QuorumController.ControllerWriteOperation<T> operation, UnaryOperator<List<ApiMessageAndVersion>> review) {
        return new QuorumController.ControllerWriteOperation<>() {
            @Override
            public ControllerResult<T> generateRecordsAndResult() throws Exception {
                ControllerResult<T> planned = operation.generateRecordsAndResult();
                List<ApiMessageAndVersion> records = review.apply(planned.records());
                if (records.size() == planned.records().size()) {
                    return planned;
                }
                return records.size() <= MAX_ATOMIC_RECORDS
                        ? ControllerResult.atomicOf(records, planned.response())
                        : ControllerResult.of(records, planned.response());
            }

            @Override
            public void processBatchEndOffset(long offset) {
                operation.processBatchEndOffset(offset);
            }
        };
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

    /** Empty if it exists. */
    public List<ApiMessageAndVersion> planAcl(AclBinding acl) {
        if (CREATE_ACLS.getParameterCount() == 1 && acl.entry().host().contains("/")) {
            // It would store the host, and never match it.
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
