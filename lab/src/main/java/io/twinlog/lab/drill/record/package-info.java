/** Records what a drill's clients sent and got. */
package io.twinlog.lab.drill.record;
