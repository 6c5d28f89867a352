/** The demo. */
package io.twinlog.lab.demo;
