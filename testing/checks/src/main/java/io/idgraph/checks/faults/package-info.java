/** Breaks a local cluster of real processes in every way it should survive, while recorded clients use it. */
package io.idgraph.checks.faults;
