//! The documents of each site: their repository, size, editor and edits.

use std::collections::BTreeSet;

use rand::RngExt;

use super::{Plan, RepositoryPlan, add_member, media::draw_media};
use crate::{
    documents::{DatasetPart, DocumentEdit, DocumentKind},
    random::{
        Stream, WeightedSampler, compute_zipf_weights, derive_stream, draw_range, shuffle_items,
    },
};

/// The other sites that are members of a site's document repository.
const OTHER_SITE_COUNT: usize = 2;

/// One document, or one editor's part of a dataset.
#[derive(Debug, PartialEq)]
pub struct DocumentPlan {
    /// Index of its repository.
    pub repository_index: usize,
    /// Index of the one device that edits it, which is a full device.
    pub editor_index: usize,
    /// Its format.
    pub kind: DocumentKind,
    /// Its size before the first edit.
    pub byte_count: u64,
}

impl Plan {
    /// Returns the file name of the document `document_index`.
    pub fn get_document_name(&self, document_index: usize) -> String {
        format!(
            "document{}.{}",
            self.get_creating_document(document_index),
            self.documents[document_index].kind.get_extension()
        )
    }

    /// Returns the index of the document whose editor creates the file of `document_index`.
    pub fn get_creating_document(&self, document_index: usize) -> usize {
        match self.documents[document_index].kind {
            DocumentKind::Dataset(part) => document_index - part.editor_offset,
            _ => document_index,
        }
    }

    /// Returns the version of a document after each round of its editor's saves.
    pub fn list_round_versions(&self, document_index: usize) -> Vec<usize> {
        let editor_index = self.documents[document_index].editor_index;
        let rounds = 0..self.get_site(editor_index).count_rounds(&self.workload);
        let versions = rounds.scan(0, |version, round| {
            let saves = self.draw_saves(editor_index, round).into_iter();
            *version += saves.filter(|&index| index == document_index).count();
            Some(*version)
        });
        versions.collect()
    }

    /// Returns the indexes of the documents in the repositories of the device `device_index`.
    pub fn list_documents(&self, device_index: usize) -> impl Iterator<Item = usize> {
        let memberships = self.get_site(device_index).memberships.iter();
        memberships.flat_map(|entry| self.repositories[entry.repository_index].documents.clone())
    }

    /// Returns the document of each save that the device `device_index` makes in `round`.
    pub fn draw_saves(&self, device_index: usize, round: usize) -> Vec<usize> {
        let documents = self.list_documents(device_index);
        let own: Vec<usize> = documents
            .filter(|&index| self.documents[index].editor_index == device_index)
            .collect();
        if own.is_empty() {
            return Vec::new();
        }
        let device = &self.devices[device_index];
        let save_count = self.workload.groups[device.group_index].edit_count * device.activity;
        let sampler = WeightedSampler::new(compute_zipf_weights(own.len(), 1.0));
        let mut stream = derive_stream(self.workload.seed, "saves", &[device_index, round]);
        (0..save_count.round() as usize)
            .map(|_| own[sampler.draw_index(&mut stream)])
            .collect()
    }

    /// Turns the file at `path` into `version` of a document: it creates version 0, and otherwise edits the previous one.
    pub fn write_version(
        &self,
        document_index: usize,
        version: usize,
        path: &std::path::Path,
    ) -> anyhow::Result<()> {
        let document = &self.documents[document_index];
        let create_stream = |index| derive_stream(self.workload.seed, "version", &[index, version]);
        if version == 0 {
            let stream = &mut create_stream(self.get_creating_document(document_index));
            return document
                .kind
                .create_document(path, document.byte_count, stream);
        }
        let group = &self.workload.groups[self.devices[document.editor_index].group_index];
        let stream = &mut create_stream(document_index);
        let row_count = draw_range(stream, group.edit_row_count) as usize;
        let edit = match stream.random_ratio(2, 3) {
            true => DocumentEdit::AddRows(row_count),
            false => DocumentEdit::ChangeRows(row_count),
        };
        document.kind.edit_document(path, edit, stream)
    }
}

/// Adds a repository for each site that has documents or media, and a full device to save them.
pub(super) fn draw_documents(plan: &mut Plan) {
    let has_documents = |&index: &usize| {
        let group = &plan.workload.groups[plan.sites[index].group_index];
        group.has_documents() && group.is_connecting()
    };
    let site_indexes: Vec<usize> = (0..plan.sites.len()).filter(has_documents).collect();
    for &site_index in &site_indexes {
        let site = &plan.sites[site_index];
        let group = &plan.workload.groups[site.group_index];
        let mut stream = derive_stream(plan.workload.seed, "documents", &[site_index]);
        let (repository_index, first_index) = (plan.repositories.len(), plan.documents.len());
        let editors = site
            .devices
            .clone()
            .filter(|&index| plan.devices[index].is_full);
        for editor_index in editors.cycle().take(group.document_count as usize) {
            plan.documents.push(DocumentPlan {
                repository_index,
                editor_index,
                kind: draw_kind(&mut stream),
                byte_count: draw_range(&mut stream, group.document_bytes),
            });
        }
        if !site
            .devices
            .clone()
            .any(|index| plan.devices[index].is_full)
        {
            continue;
        }
        let mut members = BTreeSet::from([site_index]);
        while members.len() < site_indexes.len().min(1 + OTHER_SITE_COUNT) {
            members.insert(site_indexes[stream.random_range(0..site_indexes.len())]);
        }
        let first_media_index = plan.media.len();
        draw_dataset(plan, site_index, repository_index, &members);
        draw_media(plan, site_index, repository_index);
        plan.repositories.push(RepositoryPlan {
            is_for_documents: true,
            documents: first_index..plan.documents.len(),
            media: first_media_index..plan.media.len(),
            ..RepositoryPlan::default()
        });
        for index in members {
            add_member(
                &mut plan.sites,
                &mut plan.repositories,
                index,
                repository_index,
            );
        }
    }
}

/// Adds the dataset of the site `site_index`, whose editors are full devices of the `member_sites`.
fn draw_dataset(
    plan: &mut Plan,
    site_index: usize,
    repository_index: usize,
    member_sites: &BTreeSet<usize>,
) {
    let group = &plan.workload.groups[plan.sites[site_index].group_index];
    let mut stream = derive_stream(plan.workload.seed, "dataset", &[site_index]);
    let members = member_sites
        .iter()
        .flat_map(|&index| plan.sites[index].devices.clone());
    let mut editors = shuffle_items(
        &mut stream,
        members
            .filter(|&index| plan.devices[index].is_full)
            .collect(),
    );
    editors.truncate(group.dataset_editor_count as usize);
    let byte_count = draw_range(&mut stream, group.document_bytes);
    for (editor_offset, &editor_index) in editors.iter().enumerate() {
        plan.documents.push(DocumentPlan {
            repository_index,
            editor_index,
            kind: DocumentKind::Dataset(DatasetPart {
                editor_offset,
                editor_count: editors.len(),
            }),
            byte_count,
        });
    }
}

fn draw_kind(stream: &mut Stream) -> DocumentKind {
    use DocumentKind::*;
    [Csv, Csv, Markdown, Database][stream.random_range(0..4)]
}
