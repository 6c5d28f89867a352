/** The encodings of stored state and of calls. */
package io.twinlog.core.store;
