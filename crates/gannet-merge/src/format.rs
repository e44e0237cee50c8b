//! Selects the driver for a file.

use std::{collections::BTreeSet, path::Path};

use tempfile::TempDir;

use crate::{
    Difference, History, Lineage, MergeOptions, PagedFile, Result, VersionId, VersionStore,
    difference::compute_difference,
    driver::{MergeDriver, Value, VersionSource},
    drivers::{CsvDriver, SqliteDriver, TextDriver, for_each_csv_key},
    engine::{Engine, Rules},
    error::{MergeError, refuse},
    keys::Key,
    renumbering::{RenumberedStore, Renumbering},
};

/// The first bytes of an SQLite database.
pub const SQLITE_MAGIC: &[u8; 16] = b"SQLite format 3\0";

/// How a file is split into rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// SQLite databases, GeoPackages among them.
    Sqlite,
    /// Delimited records with a header.
    Csv,
    /// Lines. A result must be valid in the syntax, if there is one.
    Text(Option<Syntax>),
}

/// A syntax that merged text is checked against.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Syntax {
    Json,
    Yaml,
    Toml,
    Xml,
}

/// Evaluates `$body` with `$driver` bound to the driver of `$format`.
macro_rules! with_driver {
    ($format:expr, $driver:ident => $body:expr) => {
        match $format {
            Format::Sqlite => {
                let $driver = &SqliteDriver::default();
                $body
            }
            Format::Csv => {
                let $driver = &CsvDriver::new();
                $body
            }
            Format::Text(syntax) => {
                let $driver = &TextDriver { syntax };
                $body
            }
        }
    };
}

impl Format {
    /// Returns the format of the file `name`, whose content starts with `head`.
    pub fn detect(name: &str, head: &[u8]) -> Self {
        let extension = name
            .rsplit_once('.')
            .map(|(_, extension)| extension.to_ascii_lowercase());
        match extension.as_deref().unwrap_or_default() {
            _ if head.starts_with(SQLITE_MAGIC) => Self::Sqlite,
            "gpkg" => Self::Sqlite,
            "csv" | "tsv" => Self::Csv,
            "json" | "geojson" | "topojson" | "ipynb" => Self::Text(Some(Syntax::Json)),
            "yaml" | "yml" => Self::Text(Some(Syntax::Yaml)),
            "toml" => Self::Text(Some(Syntax::Toml)),
            "xml" | "gpx" | "kml" | "gml" | "qgs" | "qml" | "sld" | "svg" => {
                Self::Text(Some(Syntax::Xml))
            }
            _ => Self::Text(None),
        }
    }

    /// Returns whether the file `name` is a GeoPackage, a CSV or a TSV file.
    pub fn has_rows(name: &str) -> bool {
        matches!(Self::detect(name, &[]), Self::Sqlite | Self::Csv)
    }

    /// Creates the file `output` with the merge of `heads`, and returns its lineage. The rows depend
    /// only on the set of `heads`, their ancestors and the choices. See [`VersionStore::get_reference_path`] for its form.
    pub fn merge(
        self,
        history: &History,
        store: &dyn VersionStore,
        heads: &[VersionId],
        options: MergeOptions,
        output: &Path,
    ) -> Result<Lineage> {
        let driver_name = &format!("{self:?}");
        let merge = |history: &History,
                     store: &dyn VersionStore,
                     heads: &[VersionId],
                     output: &Path| with_driver!(self, driver => Engine { driver, history, store, driver_name, rules: Rules::Current, keeps_primary_format: false }.merge(heads, options, output));
        let Some(renumbering) = &Renumbering::create(history) else {
            return merge(history, store, heads, output);
        };
        let merge_renumbered = |output: &Path| {
            let store = RenumberedStore { renumbering, store };
            match merge(
                &renumbering.history,
                &store,
                &renumbering.to_new_ids(heads),
                output,
            ) {
                Err(MergeError::MissingContent(ids)) => {
                    Err(MergeError::MissingContent(renumbering.to_old_ids(&ids)))
                }
                result => result,
            }
        };
        if !options.is_automatic {
            return merge_renumbered(output);
        }
        // Release 0.3.0 ignores a parent that sorts after its child. Where it has a view, this one must be the same.
        let lineage = match merge(history, store, heads, output) {
            Err(MergeError::Refused(_)) => {
                // A refusal can leave a partial result.
                let _ = PagedFile::remove(output);
                return merge_renumbered(output);
            }
            result => result?,
        };
        if renumbering.has_ignored_base(heads) {
            let directory = TempDir::new_in(store.get_temporary_directory())?;
            let path = directory.path().join("renumbered");
            merge_renumbered(&path)?;
            match self.compare(output, &path) {
                Ok(difference) if difference.count_changes() == 0 => {}
                Ok(_) | Err(MergeError::Refused(_)) => refuse!(
                    UnknownBase,
                    "a version was written after its device's home was restored, so a device of release 0.3.0 would merge these versions into other rows; `gannet resolve --merge` records one result for all devices"
                ),
                Err(error) => return Err(error),
            }
        }
        Ok(lineage)
    }

    /// Creates the file `output` with the view of `heads` that release 0.3.0 has most likely shown.
    /// The caller must compare its digest.
    pub fn merge_as_released(
        self,
        history: &History,
        store: &dyn VersionStore,
        heads: &[VersionId],
        output: &Path,
    ) -> Result<()> {
        let driver_name = &format!("{self:?}");
        with_driver!(self, driver => Engine { driver, history, store, driver_name, rules: Rules::Current, keeps_primary_format: false }.merge_as_released(heads, output))
    }

    /// Returns the lineage of the file `new` with the file `old` as its only parent.
    pub fn compare(self, old: &Path, new: &Path) -> Result<Lineage> {
        with_driver!(self, driver => driver.compare(Some(&driver.open(old)?), &driver.open(new)?))
    }

    /// Like [`Self::compare`], where the new file is the version `id` of `store`, which has `digest`.
    pub fn compare_edit(
        self,
        old: &Path,
        store: &dyn VersionStore,
        id: VersionId,
        digest: &[u8; 32],
    ) -> Result<Lineage> {
        let new = VersionSource { store, id, digest };
        with_driver!(self, driver => driver.compare(Some(&driver.open(old)?), &driver.open_version(&new)?))
    }

    /// Like [`Self::compare`], for two versions of `history`.
    pub fn compare_versions(
        self,
        history: &History,
        store: &dyn VersionStore,
        [old, new]: [VersionId; 2],
    ) -> Result<Lineage> {
        let driver_name = &format!("{self:?}");
        with_driver!(self, driver => Engine { driver, history, store, driver_name, rules: Rules::Current, keeps_primary_format: false }.compare_versions(old, new))
    }

    /// Calls `visit` with each key that a value of the file `path` names, and with what `select_column` returned
    /// for the names of its table and column. It leaves out generated keys and declared references.
    pub(crate) fn for_each_key<T>(
        self,
        path: &Path,
        select_column: impl Fn(&str, &str) -> Option<T>,
        mut visit: impl FnMut(&T, Key),
    ) -> Result<()> {
        if self == Self::Csv {
            return for_each_csv_key(path, |column| select_column("", column), visit);
        }
        with_driver!(self, driver => {
            let dataset = driver.open(path)?;
            for table in driver.list_tables(std::slice::from_ref(&dataset))? {
                let columns = (table.columns.iter().chain(&table.key_column).enumerate())
                    .filter(|(_, column)| !column.is_generated && column.referenced_table.is_none())
                    .filter_map(|(index, column)| Some((index, select_column(&table.name, &column.name)?)));
                let columns = Vec::from_iter(columns);
                if columns.is_empty() {
                    continue;
                }
                for row_key in driver.list_row_keys(&dataset, &table)? {
                    let Some(mut row) = driver.read_row(&dataset, &table, row_key)? else {
                        continue;
                    };
                    row.push(Value::Integer(row_key));
                    for (index, selected) in &columns {
                        row[*index].list_copied_keys().into_iter().for_each(|key| visit(selected, key));
                    }
                }
            }
            Ok(())
        })
    }

    /// Returns the names of the tables of the file `path`.
    pub(crate) fn list_table_names(self, path: &Path) -> Result<BTreeSet<String>> {
        with_driver!(self, driver => {
            let tables = driver.list_tables(&[driver.open(path)?])?;
            Ok(tables.into_iter().map(|table| table.name).collect())
        })
    }

    /// Returns the name and the keys of each table of the file `path` that has a key column.
    pub(crate) fn list_keys(self, path: &Path) -> Result<Vec<(String, Vec<Key>)>> {
        with_driver!(self, driver => {
            let (dataset, mut keys) = (driver.open(path)?, Vec::new());
            for table in driver.list_tables(std::slice::from_ref(&dataset))? {
                if table.key_column.is_some() {
                    let row_keys = Vec::from_iter(driver.list_row_keys(&dataset, &table)?);
                    keys.push((table.name, row_keys));
                }
            }
            Ok(keys)
        })
    }

    /// Returns whether both `paths` have the same row under each key for which the predicate that
    /// `select_table` returns for the name of its table is true.
    pub(crate) fn has_equal_rows<F: Fn(Key) -> bool>(
        self,
        paths: [&Path; 2],
        select_table: impl Fn(&str) -> Option<F>,
    ) -> Result<bool> {
        with_driver!(self, driver => {
            let datasets = [driver.open(paths[0])?, driver.open(paths[1])?];
            for (dataset, other) in datasets.iter().zip(datasets.iter().rev()) {
                for table in driver.list_tables(std::slice::from_ref(dataset))? {
                    let Some(is_selected) = select_table(&table.name) else {
                        continue;
                    };
                    for key in driver.list_row_keys(dataset, &table)? {
                        if is_selected(key)
                            && driver.read_row(dataset, &table, key)? != driver.read_row(other, &table, key)?
                        {
                            return Ok(false);
                        }
                    }
                }
            }
            Ok(true)
        })
    }

    /// Returns the rows in which the files `old` and `new` differ. It lists at most `max_row_count`.
    pub fn compute_difference(
        self,
        old: &Path,
        new: &Path,
        max_row_count: usize,
    ) -> Result<Difference> {
        with_driver!(self, driver => compute_difference(driver, [old, new], max_row_count))
    }
}
