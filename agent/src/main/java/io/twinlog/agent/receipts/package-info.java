/** Zero-loss topics: the standby's leaders say what a failover would keep, and the writer shows nothing beyond that. */
package io.twinlog.agent.receipts;
