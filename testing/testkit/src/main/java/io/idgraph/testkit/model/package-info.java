/**
 * The rules, written a second time and as plainly as possible: strings, maps and flood fill. It
 * takes identifiers that are already in normal form.
 */
package io.idgraph.testkit.model;
