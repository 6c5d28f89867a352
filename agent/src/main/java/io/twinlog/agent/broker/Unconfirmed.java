package io.twinlog.agent.broker;

import io.twinlog.core.link.Link;

/** The links that this broker does not serve yet, since its metadata may be a backup's. Cheap, and safe on any thread. */
public interface Unconfirmed {
    boolean includes(Link link);

    /** False if no link is included. */
    boolean includesAny();

    /** This broker has applied the permissions that the other cluster has just offered. */
    void permissionsCopied(String peerClusterId);

    /** The witness knows of no later run of this broker than the one that its disks show. */
    void disksAreCurrent(Link link);
}
