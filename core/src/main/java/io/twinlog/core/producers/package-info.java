/** The rules for sequence numbers and transactional IDs at a flip. */
package io.twinlog.core.producers;
