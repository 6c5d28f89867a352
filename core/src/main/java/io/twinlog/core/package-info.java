/** What every package of the protocol uses. */
package io.twinlog.core;
