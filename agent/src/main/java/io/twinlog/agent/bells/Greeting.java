package io.twinlog.agent.bells;

/** A client's first request on a socket, which is still to be answered. No method blocks. */
interface Greeting {
    String connection();

    /** The hash of its client's ID and address. */
    long name();

    int correlation();

    /** The ID that the client dialled; negative for a bootstrap server's, or while the client knows no cluster. */
    int node();

    /** Whether the client's metadata is surely this cluster's. */
    boolean knowsThisCluster();

    /** Makes the client send it again at once. */
    void repeat();

    /** Makes the client close its sockets to every listed broker, and go back to its bootstrap servers. */
    void ring();

    /** Also after an answer. The client then asks for metadata. */
    void hangUp();
}
