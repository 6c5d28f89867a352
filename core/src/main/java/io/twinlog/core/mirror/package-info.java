/** The rules for aligning two logs, and for pacing the fetches. */
package io.twinlog.core.mirror;
