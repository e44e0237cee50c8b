//! Applies rows to the directory.

use std::collections::BTreeSet;

use gannet_core::{DeviceKey, GrantId, MemberState, RepositoryId};

use super::{
    Directory, Organization, OrganizationError, ReconcileOptions, ReconcileReport, Row,
    directory::{Entry, Presence, fold_name},
    keys::is_governed,
    planner::{Planner, list_revocation_marks},
    update::Update,
};
use crate::{
    Repository, Result,
    invitation::{Target, compute_expiry_s},
};

impl Organization {
    /// Applies `rows` to the directory, all or none, creates the repositories that they name, and reconciles. It
    /// works offline, and repeating it changes nothing.
    pub fn import_rows(&self, rows: &[Row], options: &ReconcileOptions) -> Result<ReconcileReport> {
        self.change_directory(options, |update, planner| {
            if options.replaces_directory && rows.iter().all(|row| row.person.is_empty()) {
                return Err(OrganizationError::NoPeople.into());
            }
            let configs = self.0.get_device().get_registry().load()?;
            let registered = configs.values().map(|config| fold_name(&config.name));
            let new_names = update.check_rows(rows, &BTreeSet::from_iter(registered), planner)?;
            let ids =
                self.create_repositories(&new_names, &update.directory, options.is_dry_run)?;
            for (id, name) in ids.into_iter().zip(&new_names) {
                update.add_repository(id, name);
            }
            self.load_repositories(&update.directory, planner)?;
            rows.iter().for_each(|row| update.add_row(row, planner));
            if options.replaces_directory {
                for (entry, _) in update.list_omissions() {
                    update.add_entry(entry);
                }
            }
            Ok(new_names)
        })
    }

    /// Undoes the removal of the person `name`, and of its `devices`, however they were removed. Then it reconciles.
    pub fn restore_person(
        &self,
        name: &str,
        devices: &[String],
        options: &ReconcileOptions,
    ) -> Result<ReconcileReport> {
        self.change_directory(options, |update, planner| {
            let report_unknown = |reason| OrganizationError::UnknownName { reason };
            let person_key = fold_name(name);
            let person = (update.directory.people.get(&person_key).cloned())
                .ok_or_else(|| report_unknown(format!("{name:?} is not in the directory")))?;
            update.add_entry(Entry::from_person(&person.name, Presence::Listed));
            let row = Row {
                person: name.to_owned(),
                devices: devices.to_vec(),
                ..Row::default()
            };
            for device in planner
                .select_devices(&person, &row)
                .map_err(report_unknown)?
            {
                update.set_device_presence(&person_key, &device, Presence::Listed);
                for DeviceKey { signing: key, .. } in
                    planner.list_device_keys(&person.devices[&device])
                {
                    update.add_entry(Entry::Block {
                        key,
                        is_blocked: false,
                        is_removed: false,
                        causes: Vec::new(),
                    });
                    for (id, plan) in &planner.plans {
                        if plan.state.get_membership().get_member_state(&key)
                            == MemberState::Revoked
                        {
                            let marks = list_revocation_marks(&plan.state, &key);
                            update.add_entry(Entry::Withdrawal {
                                repository: *id,
                                key,
                                marks,
                                is_lowering: false,
                            });
                        }
                    }
                }
            }
            Ok(Vec::new())
        })
    }

    /// Writes the entries that `change` adds, and reconciles. `change` returns the names of new repositories.
    fn change_directory(
        &self,
        options: &ReconcileOptions,
        change: impl FnOnce(&mut Update, &mut Planner) -> Result<Vec<String>>,
    ) -> Result<ReconcileReport> {
        self.require_admin()?;
        let _lock = self.lock_directory()?;
        let (tree, expiry_s) = (self.0.get_tree()?, compute_expiry_s(options.lifetime)?);
        let (directory, merged_entries) = self.read_entries(&tree)?;
        let key = directory.get_key()?.key;
        if (options.organization_secret.as_ref())
            .is_some_and(|secret| secret.get_public_key() != key)
        {
            return Err(OrganizationError::ForeignKey.into());
        }
        let (mut update, mut planner) = (Update::new(directory), Planner::default());
        // This ends the conflicts between concurrent versions of an entry.
        update.entries = merged_entries;
        self.add_unlisted_repositories(&mut update)?;
        self.load_repositories(&update.directory, &mut planner)?;
        for entry in planner.list_missing_withdrawals(&update.directory)? {
            update.add_entry(entry);
        }
        update.directory.end_withdrawn_blocks();
        for entry in planner.list_new_blocks(&update.directory) {
            update.add_entry(entry);
        }
        let created_repositories = change(&mut update, &mut planner)?;
        update.add_invitations(expiry_s, &planner);
        if !options.is_dry_run {
            self.replace_entries(&tree, &std::mem::take(&mut update.entries))?;
            planner.clear_pending_withdrawals()?;
        }
        Ok(ReconcileReport {
            created_repositories,
            omissions: update.describe_omissions(),
            undefined_groups: update.list_undefined_groups(),
            removed_people: update.list_removed_people(),
            ..self.reconcile(&update.directory, planner, options)?
        })
    }

    /// Waits until no other thread or process applies the directory.
    pub(super) fn lock_directory(&self) -> Result<impl Sized + use<>> {
        let layout = self.0.get_device().local.get_layout();
        let path = layout.get_repository_path(&self.0.get_id(), "import-lock");
        Ok(gannet_local::home::acquire_lock(&path)?)
    }

    /// Adds the directory and those of its repositories that `planner` lacks.
    pub(super) fn load_repositories(
        &self,
        directory: &Directory,
        planner: &mut Planner,
    ) -> Result<()> {
        let (device, own_id) = (self.0.get_device(), self.0.get_id());
        let configs = device.get_registry().load()?;
        for id in directory.repositories.keys().chain([&own_id]) {
            if !planner.plans.contains_key(id) {
                let target = configs
                    .get(id)
                    .and_then(|config| Target::new(*id, config).ok());
                planner.add_repository(directory, Repository::new(device.clone(), *id), target)?;
            }
        }
        planner.confirm_excluded_redeemers()?;
        Ok(())
    }

    fn create_repositories(
        &self,
        names: &[String],
        directory: &Directory,
        is_dry_run: bool,
    ) -> Result<Vec<RepositoryId>> {
        if is_dry_run {
            return Ok(names
                .iter()
                .map(|_| RepositoryId(gannet_core::generate_random()))
                .collect());
        }
        let (device, mut remotes) = (self.0.get_device(), self.0.get_config()?.remotes);
        // An admin's device could not hold the content of a whole organization.
        (remotes.iter_mut()).for_each(|remote| remote.operations_only = true);
        let (member_names, own_key) =
            (self.0.local.load_member_names()?, device.get_key()?.signing);
        let repositories = device.create_governed(
            names,
            member_names.get_name(&own_key),
            &directory.get_key()?,
        )?;
        device.register_repositories(&repositories, names, &remotes)?;
        Ok(repositories.iter().map(Repository::get_id).collect())
    }

    /// Lists the repositories that an interrupted import created.
    fn add_unlisted_repositories(&self, update: &mut Update) -> Result<()> {
        let (device, key) = (self.0.get_device(), update.directory.get_key()?);
        for (id, config) in device.get_registry().load()?.iter() {
            if *id != self.0.get_id() && !update.directory.repositories.contains_key(id) {
                let state = Repository::new(device.clone(), *id).get_state()?;
                let creator = state
                    .get_grant(&GrantId::for_creator(id))
                    .map(|grant| grant.key);
                if is_governed(&state, &key) && creator == Some(device.get_key()?) {
                    update.add_repository(*id, &config.name);
                }
            }
        }
        Ok(())
    }
}
