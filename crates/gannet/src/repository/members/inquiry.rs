//! Asks relays which files they hold, for repositories whose content this device does not fetch.

use crate::{
    Device, FileEntry, Repository, RepositoryConfig, Result,
    network::{self, SyncOptions, SyncReport},
};

/// The file with the position of the history up to which the relays have answered for each file.
const ASKED_EXTENSION: &str = "asked-position";

impl Device {
    /// Syncs the operations of `repositories`, and asks the relays about the files of those that are bare and
    /// exchange only operations, as an organization's are on its admins' devices. It fetches no content.
    pub fn ask_relays(
        &self,
        repositories: &[Repository],
        options: &SyncOptions,
    ) -> Result<SyncReport> {
        let configs = self.get_registry().load()?;
        let mut remotes = Vec::new();
        for id in repositories.iter().map(Repository::get_id) {
            let known = configs
                .get(&id)
                .into_iter()
                .flat_map(|config| &config.remotes);
            remotes.extend(known.map(|remote| (id, remote.clone())));
        }
        let (_, mut report) = network::exchange_as(self, self.get_secret()?, remotes, options)?;
        let (mut asked, mut positions) = (Vec::new(), Vec::new());
        for repository in repositories {
            let (id, position) = (repository.get_id(), repository.get_state()?.get_position());
            let is_eligible = |config: &RepositoryConfig| {
                config.working_directory.is_none() && !exchanges_content(config)
            };
            if configs.get(&id).is_some_and(is_eligible)
                && !self.get_store()?.list_roots(&id, 0, 1)?.is_empty()
            {
                let mut roots = Vec::new();
                for entry in repository.get_tree()?.iter_block_files()? {
                    roots.extend(entry?.content.get_root());
                }
                self.get_block_store()?.add_evicted_roots(&id, &roots)?;
                asked.push(repository.clone());
                positions.push(position);
            }
        }
        if asked.is_empty() || !report.is_complete() {
            return Ok(report);
        }
        // Deferred content is not wanted, so the exchange of blocks has only questions and answers.
        self.get_registry().update(|configs| {
            for repository in &asked {
                configs
                    .entry(repository.get_id())
                    .and_modify(|config| config.defers_content = true);
            }
            Ok(())
        })?;
        let options = SyncOptions {
            is_inquiry: true,
            ..options.clone()
        };
        report = network::sync(self, &asked, &options, &|_| {})?;
        report
            .problems
            .retain(|problem| !matches!(problem, network::SyncProblem::FilesPending { .. }));
        for (repository, position) in asked.iter().zip(positions).filter(|_| report.is_complete()) {
            repository
                .local
                .update_json(ASKED_EXTENSION, |asked: &mut u64| {
                    Ok(std::mem::replace(asked, position))
                })?;
        }
        Ok(report)
    }
}

impl Repository {
    /// Fails if the file [`ASKED_EXTENSION`] is damaged.
    pub(crate) fn verify_asked_position(&self) -> Result<()> {
        self.local.read_json::<u64>(ASKED_EXTENSION)?;
        Ok(())
    }

    /// Returns a function that tells whether the relays were asked about a file that this device lacks.
    pub(crate) fn create_inquiry_check(&self) -> Result<impl Fn(&FileEntry) -> bool + use<>> {
        let (config, selection) = (self.get_config()?, self.manage_files().get_selection()?);
        let asked_position: u64 = self.local.read_json(ASKED_EXTENSION)?;
        let is_fetching = exchanges_content(&config) && !config.defers_content;
        Ok(move |entry: &FileEntry| {
            config.remotes.is_empty()
                || entry.position <= asked_position
                || (is_fetching && selection.contains(entry))
        })
    }

    /// Returns whether the relays can have answered for a removed author's file, which a sync with content asks about.
    pub(crate) fn is_absence_known(&self, entry: &FileEntry) -> Result<bool> {
        Ok(exchanges_content(&self.get_config()?) || self.create_inquiry_check()?(entry))
    }
}

fn exchanges_content(config: &RepositoryConfig) -> bool {
    config.remotes.iter().any(|remote| !remote.operations_only)
}
