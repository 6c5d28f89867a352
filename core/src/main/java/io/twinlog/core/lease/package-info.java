/** The leases by which only one cluster writes. */
package io.twinlog.core.lease;
