/** Runs flips and faults under load. */
package io.twinlog.lab.drill;
