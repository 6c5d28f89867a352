/** A link's settings and state. */
package io.twinlog.core.link;
