/** What goes wrong in a simulation, and when. */
package io.idgraph.simulator.faults;
