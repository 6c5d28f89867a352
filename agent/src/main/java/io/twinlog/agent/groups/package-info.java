/** Carries consumer groups and their offsets across flips. */
package io.twinlog.agent.groups;
