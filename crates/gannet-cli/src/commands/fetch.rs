//! Fetches the content that a command needs and this device lacks.

use anyhow::Result;
use gannet::{
    Error, Repository,
    network::{self, SyncOptions},
    workdir::WorkdirError,
};

use crate::context::Context;

/// Runs `resolve`, and if it lacks the content of a path for which `is_kept` is true, syncs `repository` and runs it
/// again. It does not if the sync changed a conflict, since the user has not seen the new versions.
pub fn run_with_content<T>(
    context: &Context,
    repository: &Repository,
    is_kept: impl Fn(&str) -> bool,
    resolve: impl Fn() -> gannet::Result<T>,
) -> Result<T> {
    let error = match resolve() {
        Err(Error::Workdir(WorkdirError::ContentPending { path })) if is_kept(path.as_str()) => {
            Error::Workdir(WorkdirError::ContentPending { path })
        }
        result => return Ok(result?),
    };
    let list_versions = || -> Result<_> {
        let tree = repository.get_tree()?;
        let mut entries = Vec::new();
        for conflict in tree.list_conflicts()? {
            entries.extend(
                tree.get_file(&conflict.path)?
                    .into_iter()
                    .chain(conflict.copies),
            );
        }
        Ok(Vec::from_iter(entries.into_iter().map(|entry| entry.base)))
    };
    let (versions, repositories) = (list_versions()?, std::slice::from_ref(repository));
    let synced = network::sync(
        &context.device,
        repositories,
        &SyncOptions::default(),
        &|_| {},
    );
    match synced.is_ok() && list_versions()? == versions {
        true => Ok(resolve()?),
        false => Err(error.into()),
    }
}
