/** Compares epochs with two-phase commit, on simulated machines. */
package io.idgraph.experiments.crossshard;
