/** The rules for consumer groups' offsets at a flip. */
package io.twinlog.core.groups;
