/**
 * Reads the HTTP calls that the promise check's clients recorded. It judges what belongs to HTTP, and gives the rest to
 * the checker as a history.
 */
package io.idgraph.checks.recorded;
