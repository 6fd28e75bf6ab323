# Review of release 0.6.0, as a user

The catch-all names of `import --group-by` [refused true IDs](bugs/catch-all-group-linked.md).
