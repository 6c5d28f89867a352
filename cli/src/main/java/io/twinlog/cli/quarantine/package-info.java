/** The commands that list, export and replay what a flip has lost. */
package io.twinlog.cli.quarantine;
