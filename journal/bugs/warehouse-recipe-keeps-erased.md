# The warehouse recipe kept erased people, and mapped a cookie to a stranger

- **Found by** a model following the recipe.
- **It showed** in two ways. One cookie with a NUL stopped the sync for good, and a reload cut values there, so that 9 of 20 cookies got another profile. And after a failed export, the reload took the old file, with people who had been erased since.
- **Cause:** values were pasted into SQL and loaded by a tool that ends them at a NUL, and the exit code of the export was ignored.
- **Fix:** the recipe binds its values, stops if the export fails, replaces the table and its cursor in one transaction, and removes the file.
- **Not chosen:** refusing control characters in links. Tenants may have such values already, so a copy must cope with them anyway.
- **Tests:** the manual's test runs the recipe, and then `the warehouse recipe takes any value, and no failed export`.
