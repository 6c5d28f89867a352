/** The rules for merging two clusters' permissions. */
package io.twinlog.core.permissions;
