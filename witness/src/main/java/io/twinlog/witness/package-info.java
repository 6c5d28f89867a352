/** The witness at the third site, and its client. */
package io.twinlog.witness;
