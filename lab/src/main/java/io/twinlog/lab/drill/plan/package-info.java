/** A drill's profiles, steps and faults. */
package io.twinlog.lab.drill.plan;
