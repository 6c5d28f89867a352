/** The rules for comparing two clusters' settings. */
package io.twinlog.core.readiness;
