//! The media files that each device saves, and those that it selects.

use std::io::{self, Write};

use rand::RngExt;

use super::Plan;
use crate::{
    media::MediaKind,
    random::{derive_bytes, derive_stream, draw_range},
};

/// The directory of a document repository that holds its media.
pub const MEDIA_DIRECTORY: &str = "media";

/// One media file.
#[derive(Debug, PartialEq)]
pub struct MediaPlan {
    /// Index of its repository.
    pub repository_index: usize,
    /// Index of the device that saves it, which is a full device.
    pub author_index: usize,
    /// The round of saves that has it; round 0 precedes time 0.
    pub round: usize,
    /// Its format.
    pub kind: MediaKind,
    /// Its size.
    pub byte_count: u64,
}

impl Plan {
    /// Returns the path of the file `media_index` in its repository.
    pub fn get_media_name(&self, media_index: usize) -> String {
        match self.media[media_index].kind {
            MediaKind::Photograph => format!("{MEDIA_DIRECTORY}/IMG_{media_index:06}.jpg"),
            MediaKind::Recording => format!("{MEDIA_DIRECTORY}/REC_{media_index:06}.wav"),
        }
    }

    /// Returns the indexes of the media in the repositories of the device `device_index`.
    pub fn list_media(&self, device_index: usize) -> impl Iterator<Item = usize> {
        let memberships = self.get_site(device_index).memberships.iter();
        memberships.flat_map(|entry| self.repositories[entry.repository_index].media.clone())
    }

    /// Returns the indexes of the others' media that the device `device_index` fetches.
    pub fn list_selected_media(&self, device_index: usize) -> impl Iterator<Item = usize> {
        let is_selecting = self.devices[device_index].is_selecting_media;
        self.list_media(device_index)
            .filter(move |&index| is_selecting && self.media[index].author_index != device_index)
    }

    /// Writes the content of the file `media_index`.
    pub fn write_media(&self, media_index: usize, output: &mut impl Write) -> io::Result<()> {
        let seed = derive_bytes(self.workload.seed, "media content", &[media_index]);
        let file = &self.media[media_index];
        file.kind.write_file(&seed, file.byte_count, output)
    }
}

/// Adds the media of the site `site_index` to its repository `repository_index`.
pub(super) fn draw_media(plan: &mut Plan, site_index: usize, repository_index: usize) {
    let site = &plan.sites[site_index];
    let group = &plan.workload.groups[site.group_index];
    let authors = site.devices.clone();
    for author_index in authors.filter(|&index| plan.devices[index].is_full) {
        let mut stream = derive_stream(plan.workload.seed, "media", &[author_index]);
        let mean_count = group.media_count * plan.devices[author_index].activity;
        for round in 0..site.count_rounds(&plan.workload) {
            // Rounding at random keeps the mean where most devices save less than one file.
            for _ in 0..(mean_count + stream.random::<f64>()) as usize {
                let (kind, size_range) = match stream.random_bool(group.recording_fraction) {
                    true => (MediaKind::Recording, group.recording_bytes),
                    false => (MediaKind::Photograph, group.media_bytes),
                };
                plan.media.push(MediaPlan {
                    repository_index,
                    author_index,
                    round,
                    kind,
                    byte_count: draw_range(&mut stream, size_range),
                });
            }
        }
    }
}
