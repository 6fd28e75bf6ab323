# The checks of `import` missed traits that nodes read

- **Found by** a model testing `import` on real nodes.
- **It showed** when another system's logins came with the trait `emailAddress`. 300 profiles gained strangers.
- **Cause:** the importer had a shorter list of traits than the nodes.
- **Fix:** both use `ContactFields`. The further traits are checked but not repaired, since an old file must name the same identifiers again.
- **Alike:** another tester showed that the checks missed `Type`, believed the later fillers, and read a friend's `properties.email`. Those are mended too, with `neitherCapitalsNorFillersHideStaff` and `eventsThatMergeNobodyPass`.
- **Cost:** none.
- **Test:** `SameVerdictTest.everyTraitThatNodesReadIsChecked`.
