/** The commands. */
package io.twinlog.cli;
