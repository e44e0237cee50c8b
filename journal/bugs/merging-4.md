# merging-4: an edit was compared with another view than the one that was edited

**Found by** the review of the shared causes.

**Symptom.** If the view was computed again with another result, the differences counted as edits of the user.

**Cause.** `derive_lineage` did not compare the view with the record of the working file.

**Fix.** If their digests differ, the version gets no lineage and no mark. Cost: a concurrent edit is then a conflict.

**Tests.** `gannet-workdir tests::conflicts::edit_of_another_view_than_the_computed_one_is_not_merged`.
