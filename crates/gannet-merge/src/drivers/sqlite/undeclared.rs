//! Which columns may hold row ids although no foreign key says so, as far as the schema tells.

use super::{geopackage::is_system_table, tables::Versions};
use crate::{Result, driver::Table, error::refuse};

/// The most pairs of a column and a table that it may refer to.
const MAX_PAIR_COUNT: usize = 5_000_000;
/// Words that mark a column as a key of some table, whatever its type.
const KEY_WORDS: [&str; 15] = [
    "id", "ids", "fid", "fk", "key", "rowid", "oid", "no", "parent", "prev", "previous", "next",
    "ref", "link", "replaces",
];
/// Words that mark a column as a key, if they follow the name of a table.
const NUMBER_WORDS: [&str; 3] = ["number", "num", "nr"];
/// Words that mark a column as a quantity.
const QUANTITY_WORDS: [&str; 6] = ["count", "total", "quantity", "abundance", "month", "day"];
/// The names that GDAL, QGIS and ArcGIS give a layer's own generated key.
const GENERATED_KEY_NAMES: [&str; 4] = ["fid", "id", "ogc_fid", "objectid"];

/// Splits `name` at each character that is no letter, and before each capital that follows a small letter.
fn split_words(name: &str) -> Vec<String> {
    let (mut spaced, mut follows_lowercase) = (String::new(), false);
    for character in name.chars() {
        spaced.extend((follows_lowercase && character.is_uppercase()).then_some(' '));
        spaced.extend(character.to_lowercase());
        follows_lowercase = character.is_lowercase();
    }
    let words = spaced.split(|character: char| !character.is_alphabetic());
    (words.filter(|word| !word.is_empty()).map(String::from)).collect()
}

/// Returns whether `noun` is `word`, or its plural.
fn is_same_noun(word: &str, noun: &str) -> bool {
    let has_same_stem =
        (word.strip_suffix('y')).is_some_and(|stem| noun.strip_suffix("ies") == Some(stem));
    word.len() > 2 && (has_same_stem || noun.starts_with(word) && noun.len() <= word.len() + 2)
}

/// Returns whether the name `column`, in another file, suggests keys of the table `target`.
pub fn is_named_after_keys(column: &str, target: &str) -> bool {
    let (words, nouns) = (split_words(column), split_words(target));
    let subject = (words.iter()).rfind(|word| {
        !KEY_WORDS.contains(&word.as_str()) && !NUMBER_WORDS.contains(&word.as_str())
    });
    !is_system_table(target)
        && (words
            .iter()
            .any(|word| ["fid", "objectid"].contains(&word.as_str()))
            || subject.is_some_and(|word| {
                (std::iter::once(word.as_str()).chain(word.strip_suffix("id"))).any(|word| {
                    word == "feature" || nouns.iter().any(|noun| is_same_noun(word, noun))
                })
            }))
}

/// Returns whether a column of `declared_type` whose name has `words` may hold keys of the table `target`.
fn may_refer(words: &[String], declared_type: &str, target: &str) -> bool {
    // As in `count_point` for `count_points`, and in `nest_number` for `nests`.
    let subject = match words {
        [subject @ .., last] if NUMBER_WORDS.contains(&last.as_str()) => subject,
        _ => words,
    };
    let is_named_after_target = is_same_noun(&subject.concat(), &split_words(target).concat());
    let target = target.to_lowercase();
    let has_word = |list: &[&str]| words.iter().any(|word| list.contains(&word.as_str()));
    let has_key_type = declared_type.is_empty()
        || ["INT", "TEXT", "CHAR"]
            .iter()
            .any(|word| declared_type.contains(word))
            && !declared_type.contains("POINT");
    has_word(&KEY_WORDS)
        || is_named_after_target
        || words.last().is_some_and(|word| is_same_noun(word, &target))
        || has_key_type && !has_word(&QUANTITY_WORDS)
}

/// Sets [`crate::driver::Column::possible_tables`] in `tables`, whose schemas are `schemas`.
pub fn add_possible_references(tables: &mut [Table], schemas: &[Versions]) -> Result<()> {
    let targets = schemas.iter().map(|versions| versions[0].1).enumerate();
    let targets = Vec::from_iter(
        targets.filter(|(_, schema)| schema.key_column.is_some() && !is_system_table(&schema.name)),
    );
    let column_count: usize = tables.iter().map(|table| table.columns.len() + 1).sum();
    if column_count.saturating_mul(targets.len()) > MAX_PAIR_COUNT {
        refuse!(
            Limit,
            "{column_count} columns may refer to {} tables, above the limit of {MAX_PAIR_COUNT} pairs",
            targets.len()
        );
    }
    for (index, (table, versions)) in tables.iter_mut().zip(schemas).enumerate() {
        let is_system = is_system_table(&table.name);
        let list_targets = |name: &str, declared_type: &str| {
            let words = split_words(name);
            let possible = targets.iter().filter(|(_, schema)| match is_system {
                true => name == "row_id_value",
                false => may_refer(&words, declared_type, &schema.name),
            });
            Vec::from_iter(possible.map(|(target, _)| *target))
        };
        for column in (table.columns.iter_mut()).filter(|column| column.referenced_table.is_none())
        {
            let mut schemas = versions.iter().map(|(_, schema)| schema);
            let schema =
                schemas.find_map(|schema| Some(&schema.columns[schema.find_column(&column.name)?]));
            column.possible_tables = list_targets(
                &column.name,
                &schema.expect("some head has the column").declared_type,
            );
        }
        if let Some(column) = &mut table.key_column {
            column.is_generated = versions[0].1.is_autoincrement
                && GENERATED_KEY_NAMES.contains(&&*column.name.to_lowercase());
            column.possible_tables = list_targets(&column.name, "INTEGER");
            column.possible_tables.retain(|target| *target != index);
        }
    }
    Ok(())
}
