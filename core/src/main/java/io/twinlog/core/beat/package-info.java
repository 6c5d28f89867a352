/** The stream of positions, which gives the lag and says what may take effect on the standby. */
package io.twinlog.core.beat;
