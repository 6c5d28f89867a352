/** Judges a drill's recording and files against the promises. */
package io.twinlog.lab.drill.check;
