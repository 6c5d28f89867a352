package io.twinlog.lab.sandbox.relay;

/** Connections made at site {@code from} to the process {@code node} at site {@code to}. */
record Route(String from, String to, String node, int targetPort) {
    boolean leadsTo(String siteOrNode) {
        return siteOrNode.equals(to) || siteOrNode.equals(node);
    }
}
