/** The web console. */
package io.twinlog.cli.console;
