/** Throws the failures of scale at one tenant while others carry on, checks every answer, and times the damage. */
package io.idgraph.checks.storms;
