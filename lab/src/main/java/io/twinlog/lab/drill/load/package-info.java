/** A drill's producers and consumers. */
package io.twinlog.lab.drill.load;
