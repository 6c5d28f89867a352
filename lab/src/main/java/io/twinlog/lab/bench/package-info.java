/** The benchmark, beside MirrorMaker. */
package io.twinlog.lab.bench;
