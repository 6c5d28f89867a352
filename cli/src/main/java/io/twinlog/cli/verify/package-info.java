/** Compares the two clusters' records. */
package io.twinlog.cli.verify;
