/** The recovery point: how it is taken, found and stored. */
package io.twinlog.core.point;
