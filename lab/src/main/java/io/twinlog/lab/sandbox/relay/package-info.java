/** The lines between a sandbox's sites, which can be slowed and cut. */
package io.twinlog.lab.sandbox.relay;
