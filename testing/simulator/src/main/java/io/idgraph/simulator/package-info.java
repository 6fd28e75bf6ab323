/** Runs whole clusters under seeded faults, and checks what their clients saw. */
package io.idgraph.simulator;
