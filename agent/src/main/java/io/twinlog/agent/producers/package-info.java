/** Carries producers across flips: their sequence numbers, their retries and their transactional IDs. */
package io.twinlog.agent.producers;
