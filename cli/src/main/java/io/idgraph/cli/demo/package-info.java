/** A short tour of the product on a throwaway cluster. */
package io.idgraph.cli.demo;
