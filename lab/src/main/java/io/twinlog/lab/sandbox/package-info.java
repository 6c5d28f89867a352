/** Runs two clusters and a witness as local processes. */
package io.twinlog.lab.sandbox;
