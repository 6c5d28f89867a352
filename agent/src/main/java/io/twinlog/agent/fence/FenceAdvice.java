package io.twinlog.agent.fence;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.function.Function;
import kafka.cluster.Partition;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.server.AuthHelper;
import org.apache.kafka.storage.internals.log.AppendOrigin;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/** The advice that joins Kafka's write paths and its ACL checks to {@link FenceHooks}. */
@SuppressWarnings("UnusedVariable")
final class FenceAdvice {
    private FenceAdvice() {}

    static final class Append {
        @Advice.OnMethodEnter
        static @Nullable Lock enter(
                @Advice.This UnifiedLog log, @Advice.Argument(1) int epoch, @Advice.Argument(2) AppendOrigin origin) {
            return FenceHooks.append(log, epoch, origin);
        }

        @Advice.OnMethodExit(onThrowable = Throwable.class)
        static void exit(@Advice.Enter Lock admitted) {
            FenceHooks.written(admitted);
        }
    }

    static final class DeleteRecords {
        @Advice.OnMethodEnter
        static Lock enter(@Advice.This Partition partition) {
            return FenceHooks.deleteRecords(partition);
        }

        @Advice.OnMethodExit(onThrowable = Throwable.class)
        static void exit(@Advice.Enter Lock admitted) {
            FenceHooks.written(admitted);
        }
    }

    static final class Authorize {
        @Advice.OnMethodExit
        static void exit(
                @Advice.Argument(0) RequestContext client,
                @Advice.Argument(1) AclOperation operation,
                @Advice.Argument(2) ResourceType type,
                @Advice.Argument(3) String name,
                @Advice.Return(readOnly = false) boolean allowed) {
            allowed = allowed && FenceHooks.inScope(client, operation, type, name);
        }
    }

    static final class AuthorizeMany {
        @Advice.OnMethodExit
        static void exit(
                @Advice.Argument(0) RequestContext client,
                @Advice.Argument(1) AclOperation operation,
                @Advice.Argument(2) ResourceType type,
                @Advice.Return(readOnly = false) Set<String> allowed) {
            allowed = FenceHooks.inScope(client, operation, type, allowed);
        }
    }

    /** With an authorizer, Kafka's method asks {@link AuthorizeMany}'s. */
    static final class AuthorizeParts {
        @Advice.OnMethodExit
        static void exit(
                @Advice.Argument(0) RequestContext client,
                @Advice.Argument(1) AclOperation operation,
                @Advice.Argument(2) ResourceType type,
                @Advice.Argument(4) Function<Object, String> nameOf,
                @Advice.Return(readOnly = false) AuthHelper.PartitionResult<Object> parts) {
            if (parts.unauthorized().isEmpty()) {
                Map<Boolean, List<Object>> scoped =
                        FenceHooks.byScope(client, operation, type, parts.authorized(), nameOf);
                parts = new AuthHelper.PartitionResult<>(scoped.get(true), scoped.get(false));
            }
        }
    }
}
