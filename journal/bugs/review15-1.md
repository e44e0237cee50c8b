# review15-1: A killed update of a shapefile committed the deletion of its main part

- **Found by** a review of the recovery of file sets, and a kill at each rename of five kinds of update.
- **How it showed.** The update changed only the `.shp`, and added or removed an optional part. After the kill, the next sync left a conflict with a deletion on every device.
- **Cause.** Recovery took a set for deleted by the user if no file of the journal was present, and then did not return the withdrawn main part. The journal has no entry for an unchanged part.
- **Fix.** A set counts as deleted only if none of its required parts is present either.
- **Test.** `files/killed_update_of_shapefile_commits_deletion.py`.
