package io.twinlog.agent.call;

import org.apache.kafka.common.acl.AclOperation;

/** The permission on the cluster that a call needs. */
public enum Access {
    /** Looking at status and history. */
    READ(AclOperation.DESCRIBE),
    /** An operator's command. */
    OPERATE(AclOperation.ALTER),
    /** A call from a broker of this cluster or the other. */
    NODE(AclOperation.CLUSTER_ACTION);

    final AclOperation operation;

    Access(AclOperation operation) {
        this.operation = operation;
    }
}
