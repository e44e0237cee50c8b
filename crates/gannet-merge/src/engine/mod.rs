//! Merges any number of heads at once.

mod ambiguities;
mod cells;
mod conflicts;
mod corrections;
mod other_files;
mod plan;
mod references;
mod region;
mod roles;
mod rows;
mod trace;
mod versions;
mod views;

use std::{collections::BTreeSet, path::Path};

use tempfile::TempDir;
use xxhash_rust::xxh3::xxh3_128;

pub(crate) use self::plan::{Plan, RowPlan, TablePlan};
use self::{
    region::{Node, list_nodes, select_parents},
    versions::OpenVersions,
    views::DerivedLineages,
};
use crate::{
    History, Lineage, MergeError, PagedFile, Provenance, Refusal, Result, RowConflict, Version,
    VersionId, VersionStore,
    driver::MergeDriver,
    error::refuse,
    lineage::{ColumnRole, Evidence, ParentRows},
};

/// The most concurrent versions of one merge.
pub const MAX_HEADS: usize = 64;
/// The most inserted rows, deleted rows and updated cells of one merge, over all its versions.
pub const MAX_CHANGED_ROWS: u64 = 2_000_000;

/// Limits the values of [`Pairing::released_mask`] that a merge tries.
const MAX_PAIRING_MASK: u64 = 16;

/// Every device computes a view itself, so an automatic merge must have the rows that release 0.3.0 gives it,
/// unless one of the two refuses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rules {
    /// Those of release 0.3.0.
    Released,
    Current,
}

impl Rules {
    pub const ALL: [Self; 2] = [Self::Released, Self::Current];
}

/// How a merge treats what it cannot decide.
#[derive(Clone, Copy)]
pub struct MergeOptions<'a> {
    /// Whether no person asked for it. It then refuses whenever the ancestry is in doubt.
    pub is_automatic: bool,
    /// Returns the index of the alternative that ends a conflict, or `None` to refuse.
    pub choose: &'a dyn Fn(&RowConflict) -> Option<usize>,
}

impl MergeOptions<'_> {
    /// The options of a view.
    pub const AUTOMATIC: Self = Self {
        is_automatic: true,
        choose: &|_| None,
    };
}

/// The inputs that all steps of a merge share.
pub(crate) struct Engine<'a, D: ?Sized> {
    pub driver: &'a D,
    pub history: &'a History,
    pub store: &'a dyn VersionStore,
    /// Tells the comparisons of this driver from those of others, in the store's cache.
    pub driver_name: &'a str,
    pub rules: Rules,
    /// Whether the result has the line endings and the byte order mark of the primary, as in release 0.3.0.
    pub keeps_primary_format: bool,
}

/// The examined versions, with what each did.
struct Graph<'a> {
    history: &'a History,
    nodes: Vec<Node>,
    /// For each node. Its parents are in the order of [`Node::parents`].
    lineages: Vec<Lineage>,
    /// The node index of each head, the primary first. [`Node::head_mask`] has this order too.
    heads: Vec<usize>,
    has_base: bool,
    /// The size of the largest head, in bytes.
    head_size: u64,
    rules: Rules,
    /// Whether the result has the line endings and the byte order mark of the primary, as in release 0.3.0.
    keeps_primary_format: bool,
    /// What a choice decided between the contradicting records of the heads.
    chosen_roles: Vec<ColumnRole>,
}

impl Graph<'_> {
    fn get_version(&self, node: usize) -> &Version {
        &self.history.0[&self.nodes[node].id]
    }

    /// Returns whether `node` is `ancestor` or descends from it.
    fn descends_from(&self, node: usize, ancestor: usize) -> bool {
        self.nodes[node].ancestors.contains(ancestor)
    }

    /// Returns whether every head has the writes of `node`.
    fn is_common(&self, node: usize) -> bool {
        self.nodes[node].head_mask.count_ones() as usize == self.heads.len()
    }

    /// Returns the first head that descends from the last node whose evidence satisfies `is_selected`, or 0.
    fn find_head(&self, is_selected: impl Fn(&Evidence) -> bool) -> usize {
        let mut nodes = self.nodes.iter().zip(&self.lineages);
        let node = nodes.rfind(|(_, lineage)| lineage.evidence.values().any(&is_selected));
        node.map_or(0, |(node, _)| node.head_mask.trailing_zeros() as usize)
    }

    /// Moves the head to the front that keeps its keys and its layout: the one that has the most
    /// rearrangements, then the most changes, then the lowest id. `required` overrides that.
    fn select_primary(&mut self, required: Option<usize>) {
        let rank_head = |head: &usize| {
            let nodes = self.nodes[*head]
                .ancestors
                .ones()
                .filter(|node| !self.is_common(*node));
            let lineages = nodes.map(|node| &self.lineages[node]);
            std::cmp::Reverse(
                lineages.fold((0, 0), |(rearranged_count, change_count), lineage| {
                    (
                        rearranged_count + u64::from(lineage.is_rearranged),
                        change_count + lineage.count_changes(),
                    )
                }),
            )
        };
        let mut heads = self.heads.clone();
        heads.sort_by_cached_key(|head| (Some(*head) != required, rank_head(head)));
        heads[1..].sort_unstable();
        for node in 0..self.nodes.len() {
            let bits = heads
                .iter()
                .rev()
                .map(|head| u64::from(self.descends_from(*head, node)));
            self.nodes[node].head_mask = bits.fold(0, |mask, bit| mask << 1 | bit);
        }
        self.heads = heads;
    }
}

impl<D: MergeDriver> Engine<'_, D> {
    /// Writes the merge of `heads` to `output`, and returns its lineage.
    pub fn merge(
        &self,
        heads: &[VersionId],
        options: MergeOptions,
        output: &Path,
    ) -> Result<Lineage> {
        let derived = &self.derive_lineages(heads, options.is_automatic)?;
        let Merged {
            lineage,
            plain_lineages,
        } = self.merge_heads(heads, options, output, derived, Some(self.store))?;
        if !options.is_automatic || self.driver.get_released_driver().is_none() {
            return Ok(lineage);
        }
        let engine = self.with_rules(Rules::Released);
        if let Some(expected) = plain_lineages
            && (engine.load_graph(heads, options, derived, &mut Pairing::default()))
                .is_ok_and(|(graph, _)| graph.lineages == expected)
        {
            return Ok(lineage);
        }
        let directory = TempDir::new_in(self.store.get_temporary_directory())?;
        let path = directory.path().join("released");
        let released_lineage = match engine.merge_heads(heads, options, &path, derived, None) {
            Err(MergeError::Refused(_)) => return Ok(lineage),
            result => result?.lineage,
        };
        let hash_rows = |path| self.driver.hash_rows(&self.driver.open(path)?);
        let (mut hashes, mut released_hashes) = (hash_rows(output)?, hash_rows(&path)?);
        if hashes == released_hashes {
            return Ok(lineage);
        }
        hashes.sort_unstable();
        released_hashes.sort_unstable();
        if hashes != released_hashes {
            refuse!(
                UnknownBase,
                "a device of release 0.3.0 would merge these versions into other records; `gannet resolve --merge` records one result for all devices"
            );
        }
        std::fs::copy(path, output)?;
        Ok(released_lineage)
    }

    /// Creates the file `output` with the view of `heads` under the released rules, whatever the current ones refuse.
    pub fn merge_as_released(&self, heads: &[VersionId], output: &Path) -> Result<()> {
        let derived = &self.derive_lineages(heads, true)?;
        let engine = Self {
            keeps_primary_format: true,
            ..self.with_rules(Rules::Released)
        };
        (engine.merge_heads(heads, MergeOptions::AUTOMATIC, output, derived, None)).map(drop)
    }

    /// `self` must have the current rules.
    fn with_rules(&self, rules: Rules) -> Self {
        let released = (self.driver.get_released_driver()).filter(|_| rules == Rules::Released);
        Self {
            driver: released.unwrap_or(self.driver),
            rules,
            ..*self
        }
    }

    /// Returns the graph of `heads` without lineages, and how to get that of each node.
    fn plan_steps(
        &self,
        heads: &[VersionId],
        options: MergeOptions,
    ) -> Result<(Graph<'_>, Vec<Step>)> {
        if heads.is_empty() || !heads.iter().all(|head| self.history.0.contains_key(head)) {
            refuse!(UnknownBase, "a version is not in this device's history");
        }
        let heads = self
            .history
            .select_latest(BTreeSet::from_iter(heads.iter().copied()));
        if heads.len() > MAX_HEADS {
            refuse!(
                Limit,
                "{} versions are concurrent, above the limit of {MAX_HEADS}",
                heads.len()
            );
        }
        let nodes = list_nodes(self.history, &heads, options.is_automatic)?;
        let get_index = |head| nodes.partition_point(|node| node.id < head);
        let mut graph = Graph {
            history: self.history,
            heads: heads.iter().copied().map(get_index).collect(),
            lineages: Vec::new(),
            has_base: true,
            head_size: 0,
            rules: self.rules,
            keeps_primary_format: self.keeps_primary_format,
            chosen_roles: Vec::new(),
            nodes,
        };
        let steps = (0..graph.nodes.len()).map(|node| self.plan_step(&graph, node, options));
        let steps = steps.collect::<Result<Vec<_>>>()?;
        graph.has_base = !steps.iter().any(|step| matches!(step, Step::Compare(None)));
        Ok((graph, steps))
    }

    /// `other_files` has the files that may hold keys of `heads`.
    fn merge_heads(
        &self,
        heads: &[VersionId],
        options: MergeOptions,
        output: &Path,
        derived: &DerivedLineages,
        other_files: Option<&dyn VersionStore>,
    ) -> Result<Merged> {
        let mut pairing = Pairing::default();
        // An earlier merge may have recorded the pairs of the released rules, which contradict the current ones.
        let mut masks = std::iter::once(u64::MAX).chain(1..MAX_PAIRING_MASK);
        loop {
            let result =
                self.merge_graph(heads, options, output, derived, other_files, &mut pairing);
            let is_contradicted =
                matches!(result, Err(MergeError::Refused(Refusal::UnknownBase(_))))
                    && self.driver.get_released_driver().is_some();
            if !is_contradicted || pairing.is_unpaired {
                return result;
            }
            let is_untried =
                |mask: &u64| *mask == u64::MAX || (mask + 1).ilog2() < pairing.edit_count;
            let released_mask = masks.next().filter(is_untried);
            // A refusal can leave a partial result.
            let _ = PagedFile::remove(output);
            pairing = Pairing {
                released_mask: released_mask.unwrap_or(0),
                edit_count: 0,
                is_unpaired: released_mask.is_none(),
            };
        }
    }

    /// Returns the lineage of `new` with the pairs of the released rules, and the evidence of `lineage`.
    fn apply_released_pairing(
        &self,
        [old, new]: [VersionId; 2],
        mut lineage: Lineage,
    ) -> Result<Lineage> {
        let engine = self.with_rules(Rules::Released);
        if engine.find_comparison(old, new).is_none() {
            let missing = self.store.list_missing(&[old, new])?;
            if !missing.is_empty() {
                return Err(MergeError::MissingContent(missing));
            }
        }
        // The changed cells depend on the pairs.
        (lineage.evidence.values_mut()).for_each(|evidence| evidence.updated.clear());
        Ok(Lineage {
            evidence: lineage.evidence,
            ..engine.compare_versions(old, new)?
        })
    }

    /// Returns the graph of `heads` with its lineages, and the open heads.
    fn load_graph(
        &self,
        heads: &[VersionId],
        options: MergeOptions,
        derived: &DerivedLineages,
        pairing: &mut Pairing,
    ) -> Result<(Graph<'_>, OpenVersions<'_, D>)> {
        let (mut graph, steps) = self.plan_steps(heads, options)?;
        let head_ids = Vec::from_iter(graph.heads.iter().map(|head| graph.nodes[*head].id));
        let mut needed = BTreeSet::from_iter(head_ids.iter().copied());
        for (node, step) in graph.nodes.iter().zip(&steps) {
            if let Step::Compare(parent) = step {
                needed.extend(parent.iter().chain([&node.id]));
            }
        }
        let missing = self.store.list_missing(&Vec::from_iter(needed))?;
        if !missing.is_empty() {
            return Err(MergeError::MissingContent(missing));
        }
        let base = steps.iter().find_map(|step| match step {
            Step::Compare(parent) => *parent,
            _ => None,
        });
        let mut files = OpenVersions::open_heads(self, &head_ids, base)?;
        let sizes = files
            .heads
            .iter()
            .map(|(_, dataset)| self.driver.get_size(dataset));
        graph.head_size = sizes.max().unwrap_or(0);
        for (node, step) in steps.into_iter().enumerate() {
            let id = graph.nodes[node].id;
            let lineage = match step {
                Step::Known(lineage) => Ok(lineage),
                Step::Compare(parent) => match (files.compare(parent, id), parent) {
                    (Err(MergeError::Refused(Refusal::Schema(_))), Some(parent))
                        if graph.has_restore(node) =>
                    {
                        files.compare_restored(parent, id)
                    }
                    (result, _) => result,
                },
                Step::CompareWithView => Ok(derived[&id][self.rules as usize].clone()),
            };
            let mut lineage = lineage.map_err(|error| self.name_author(error, id))?;
            if (pairing.released_mask != 0 || pairing.is_unpaired)
                && let [parent] = graph.nodes[node].parents[..]
                && matches!(graph.get_version(node).provenance, Provenance::Unstated)
                && (graph.nodes.iter())
                    .any(|other| other.parents.len() > 1 && other.ancestors.contains(node))
            {
                if pairing.is_unpaired {
                    lineage.unpair_updated_rows("");
                } else {
                    let released =
                        self.apply_released_pairing([graph.nodes[parent].id, id], lineage.clone())?;
                    if released.parents != lineage.parents {
                        if pairing.released_mask >> pairing.edit_count.min(63) & 1 == 1 {
                            lineage = released;
                        }
                        pairing.edit_count += 1;
                    }
                }
            }
            if self.rules == Rules::Released {
                lineage.evidence.clear();
            }
            graph.lineages.push(
                align_parents(lineage, &graph.nodes, node)
                    .ok_or_else(|| self.refuse_resolved(id))?,
            );
        }
        Ok((graph, files))
    }

    fn merge_graph(
        &self,
        heads: &[VersionId],
        options: MergeOptions,
        output: &Path,
        derived: &DerivedLineages,
        other_files: Option<&dyn VersionStore>,
        pairing: &mut Pairing,
    ) -> Result<Merged> {
        let (mut graph, files) = self.load_graph(heads, options, derived, pairing)?;
        let counts = (0..graph.nodes.len()).map(|node| graph.lineages[node].count_changes());
        let change_count = counts.fold(0, u64::saturating_add);
        if change_count > MAX_CHANGED_ROWS {
            refuse!(
                Limit,
                "the versions change {change_count} rows and cells, above the limit of {MAX_CHANGED_ROWS}"
            );
        }
        let mut required_primary = None;
        if self.rules == Rules::Current && !D::MATCHES_BY_CONTENT {
            graph.mark_reused_keys();
            required_primary = graph.choose_roles(options)?;
        }
        graph.select_primary(required_primary);
        let datasets = files.into_heads(graph.heads.iter().map(|head| graph.nodes[*head].id));
        let plan = Plan::create(self.driver, other_files, &graph, &datasets, options)?;
        let written_keys = self.driver.write_merge(&plan, output)?;
        let mut evidence = graph
            .lineages
            .iter()
            .flat_map(|lineage| lineage.evidence.values());
        let is_plain = self.driver.is_independent_of_rules(&plan)
            && evidence.all(|evidence| evidence.retained.is_empty());
        let lineage = plan.into_lineage(&graph, &written_keys)?;
        (graph.lineages.iter_mut()).for_each(|lineage| lineage.evidence.clear());
        Ok(Merged {
            lineage,
            plain_lineages: is_plain.then_some(graph.lineages),
        })
    }

    /// Decides how to get the lineage of `node`.
    fn plan_step(&self, graph: &Graph, node: usize, options: MergeOptions) -> Result<Step> {
        let (id, version) = (graph.nodes[node].id, graph.get_version(node));
        let Some(first) = graph.nodes[node]
            .parents
            .first()
            .map(|parent| graph.nodes[*parent].id)
        else {
            return match graph.is_common(node) {
                true => Ok(Step::Known(Lineage::default())),
                false if D::MATCHES_BY_CONTENT && !options.is_automatic => Ok(Step::Compare(None)),
                false => refuse!(
                    UnknownBase,
                    "the version of {} has no common ancestor with the others",
                    version.author
                ),
            };
        };
        let parents = select_parents(self.history, id, options.is_automatic);
        let get_digest = |id: &VersionId| self.history.0[id].digest;
        let has_one_base = parents
            .iter()
            .all(|parent| get_digest(parent) == get_digest(&parents[0]));
        Ok(match &version.provenance {
            Provenance::Recorded(lineage) => Step::Known(lineage.clone()),
            _ if has_one_base => {
                (self.find_comparison(first, id)).map_or(Step::Compare(Some(first)), Step::Known)
            }
            Provenance::OnView => Step::CompareWithView,
            Provenance::Unstated if D::MATCHES_BY_CONTENT && !options.is_automatic => {
                Step::CompareWithView
            }
            Provenance::Unstated => return Err(self.refuse_resolved(id)),
        })
    }

    /// Returns the lineage of `new` with `old` as its only parent.
    pub fn compare_versions(&self, old: VersionId, new: VersionId) -> Result<Lineage> {
        if let Some(lineage) = self.find_comparison(old, new) {
            return Ok(lineage);
        }
        OpenVersions::open_heads(self, &[old, new], None)?.compare(Some(old), new)
    }

    /// Returns the result of [`Self::compare_versions`] if it needs no content.
    fn find_comparison(&self, old: VersionId, new: VersionId) -> Option<Lineage> {
        match self.history.0[&old].digest == self.history.0[&new].digest {
            true => Some(Lineage::new_unchanged()),
            false => self.store.get_cached_lineage(self.get_cache_key(old, new)),
        }
    }

    fn get_cache_key(&self, old: VersionId, new: VersionId) -> u128 {
        let [old, new] = [old, new].map(|id| &self.history.0[&id].digest[..]);
        xxh3_128(
            &[
                old,
                new,
                self.driver_name.as_bytes(),
                &[u8::from(self.driver.get_released_driver().is_some())],
                env!("CARGO_PKG_VERSION").as_bytes(),
            ]
            .concat(),
        )
    }

    fn refuse_resolved(&self, id: VersionId) -> MergeError {
        let author = &self.history.0[&id].author;
        Refusal::UnknownBase(format!(
            "{author} ended an earlier conflict, and another version was made without that result"
        ))
        .into()
    }

    /// Adds to a refusal that concerns only the version `id` whose version that is.
    fn name_author(&self, mut error: MergeError, id: VersionId) -> MergeError {
        if let MergeError::Refused(
            Refusal::Schema(text) | Refusal::Unreadable(text) | Refusal::Limit(text),
        ) = &mut error
        {
            *text = format!("in the version of {}, {text}", self.history.0[&id].author);
        }
        error
    }
}

struct Merged {
    lineage: Lineage,
    /// If the released rules find these lineages for the nodes, they refuse or write the same file.
    plain_lineages: Option<Vec<Lineage>>,
}

/// Which rules pair the rows of the plain edits that an earlier merge includes, where the rules differ.
#[derive(Default)]
struct Pairing {
    /// Bit `i` says that the edit with index `i` has the pairs of the released rules.
    released_mask: u64,
    /// How many such edits the merge has found. It searches only if a bit is set.
    edit_count: u32,
    /// Whether a changed row counts as deleted and inserted, so that only the earlier merges pair it.
    /// They may have compared a run of edits that is split by now.
    is_unpaired: bool,
}

/// How the lineage of a node is obtained.
enum Step {
    Known(Lineage),
    /// By comparison with this version, or with an empty file.
    Compare(Option<VersionId>),
    /// By comparison with the view of its parents.
    CompareWithView,
}

/// Returns `lineage` with one entry for each parent of `node`, unless it lacks one.
fn align_parents(mut lineage: Lineage, nodes: &[Node], node: usize) -> Option<Lineage> {
    let parents = nodes[node]
        .parents
        .iter()
        .map(|parent| match &lineage.parents[..] {
            // A comparison holds for every parent with that content.
            [only] if only.id == ParentRows::default().id => Some(only.clone()),
            _ => lineage.find_parent(&nodes[*parent].id).cloned(),
        });
    lineage.parents = parents.collect::<Option<_>>()?;
    Some(lineage)
}
