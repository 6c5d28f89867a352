/** What the components of one broker share: its view of the links, its network, and the services that they offer each other. */
package io.twinlog.agent.broker;
