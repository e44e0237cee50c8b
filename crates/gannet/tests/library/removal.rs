//! Removal is final, in every interleaving of a few members' actions.
//!
//! Each action runs the product's transaction on a device that has received any causally closed subset of the earlier
//! actions. That includes forks, in which a device lacks its own.

use std::{collections::BTreeMap, sync::LazyLock};

use gannet::{Cutoff, RemovalOptions};
use gannet_core::{
    Body, GrantId, History, InvitationTerms, MemberState, MemoryHistory, OperationId, PeerKey,
    REMOVAL_MARKER, RepositoryState, Revoke, Role, StateUpdate, VerifiedSegment,
};
use gannet_model::{
    list_revocable_overridden_grants,
    member::{RoleChanges, find_active_grant, list_linked_keys},
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::node::{Node, RECOVERY_NODE, create_secret, list_segments, sync_all};

const CREATOR: u8 = 0;
const ADMIN: u8 = 1;
const LAPTOP: u8 = 2;
const READER: u8 = 3;
/// Used a device link of [`LAPTOP`].
const TABLET: u8 = 4;
/// The key of the creator's open invitation for a writer.
const INVITATION: u8 = 5;
/// Has no grant at first.
const NEWCOMER: u8 = 6;
const DEVICES: [u8; 6] = [CREATOR, ADMIN, LAPTOP, READER, TABLET, NEWCOMER];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Verb {
    Remove(Cutoff),
    /// As `member role`, which also lowers the linked devices.
    SetRole(Role),
    /// A named grant, as by an import or `member add`. That of a non-admin links the device.
    Add(Role),
    /// Uses the invitation for the target.
    Redeem,
    /// Grants the target's key and removes that grant, whatever other grants it has.
    AddAndRemove,
}

#[derive(Clone, Copy, Debug)]
struct Action {
    actor: u8,
    verb: Verb,
    target: u8,
}

/// An action that its device did not refuse.
#[derive(Clone)]
struct Step {
    action: Action,
    /// One bit for each earlier step that the device had received.
    known_mask: u32,
    /// The actor's grant.
    grant: GrantId,
    role: Role,
    segments: Vec<VerifiedSegment>,
}

struct Scenario {
    /// By number, each with the same history.
    nodes: Vec<Node>,
    actions: Vec<Action>,
}

impl Scenario {
    fn new() -> Self {
        let mut creator = Node::create_repository(CREATOR);
        let mut admin = creator.add_node(ADMIN, Role::Admin);
        let mut laptop = creator.add_node(LAPTOP, Role::Writer);
        let mut reader = creator.add_node(READER, Role::Reader);
        let invite = |inviter: &mut Node, number, is_link| {
            let mut node = Node::new(number, inviter.get_repository());
            let terms = Some(InvitationTerms {
                expiry_s: 1 << 40,
                is_link,
            });
            (inviter
                .run_transaction(|t| t.add_grant(&node.get_key(), Role::Writer, [""; 2], terms)))
            .unwrap();
            node.pull_from(inviter);
            node
        };
        let (mut link, mut tablet) = (
            invite(&mut laptop, NEWCOMER + 1, true),
            Node::new(TABLET, creator.get_repository()),
        );
        (link.run_transaction(|t| t.redeem_invitation(&tablet.get_key(), [""; 2]))).unwrap();
        let mut invitation = invite(&mut creator, INVITATION, false);
        sync_all(&mut [
            &mut creator,
            &mut admin,
            &mut laptop,
            &mut reader,
            &mut tablet,
            &mut invitation,
            &mut link,
        ]);
        let mut actions = Vec::new();
        let mut add_actions = |actors: &[u8], verb, targets: &[u8]| {
            for &actor in actors {
                let others = targets.iter().filter(|target| **target != actor);
                actions.extend(others.map(|&target| Action {
                    actor,
                    verb,
                    target,
                }));
            }
        };
        let (admins, person) = ([CREATOR, ADMIN], [LAPTOP, TABLET]);
        add_actions(
            &[CREATOR, ADMIN, LAPTOP, TABLET],
            Verb::Remove(Cutoff::Current),
            &[ADMIN, LAPTOP, TABLET],
        );
        add_actions(&[CREATOR], Verb::Remove(Cutoff::Nothing), &[ADMIN, LAPTOP]);
        add_actions(&[CREATOR], Verb::SetRole(Role::Writer), &[ADMIN]);
        add_actions(&admins, Verb::SetRole(Role::Reader), &person);
        add_actions(&admins, Verb::SetRole(Role::Admin), &person);
        add_actions(&admins, Verb::Add(Role::Writer), &person);
        add_actions(&[CREATOR], Verb::Add(Role::Admin), &[ADMIN]);
        add_actions(&[LAPTOP, READER], Verb::Add(Role::Reader), &[TABLET]);
        add_actions(&[INVITATION], Verb::Redeem, &[LAPTOP, TABLET, NEWCOMER]);
        add_actions(
            &[ADMIN, LAPTOP, TABLET],
            Verb::Add(Role::Writer),
            &[NEWCOMER],
        );
        add_actions(&[READER], Verb::AddAndRemove, &[ADMIN, TABLET]);
        add_actions(&[ADMIN], Verb::AddAndRemove, &[CREATOR]);
        let newcomer = Node::new(NEWCOMER, creator.get_repository());
        Self {
            nodes: vec![creator, admin, laptop, reader, tablet, invitation, newcomer],
            actions,
        }
    }

    /// As [`Self::new`], with only the actions that concern [`TABLET`] as the linker of [`NEWCOMER`].
    fn with_linker_actions() -> Self {
        let rows = [
            (ADMIN, Verb::SetRole(Role::Reader), TABLET),
            (ADMIN, Verb::Remove(Cutoff::Current), TABLET),
            (LAPTOP, Verb::Remove(Cutoff::Current), TABLET),
            (TABLET, Verb::Add(Role::Reader), NEWCOMER),
            (TABLET, Verb::Add(Role::Writer), NEWCOMER),
            (CREATOR, Verb::SetRole(Role::Reader), TABLET),
            (CREATOR, Verb::Add(Role::Writer), TABLET),
            (CREATOR, Verb::SetRole(Role::Writer), ADMIN),
            (CREATOR, Verb::SetRole(Role::Reader), NEWCOMER),
            (CREATOR, Verb::SetRole(Role::Admin), NEWCOMER),
        ];
        let actions = rows.map(|(actor, verb, target)| Action {
            actor,
            verb,
            target,
        });
        Self {
            actions: actions.into(),
            ..Self::new()
        }
    }

    /// Returns the device `number` once it has received `steps`.
    fn create_node<'a>(&self, number: u8, steps: impl IntoIterator<Item = &'a Step>) -> Node {
        let mut node = self.nodes[number as usize].clone();
        for step in steps {
            // A decided membership is extended in place where that is possible.
            node.get_state().get_membership();
            node.append_segments(step.segments.clone());
            if step.action.actor == number {
                let last = step
                    .segments
                    .last()
                    .map(|segment| segment.get_last_locator());
                node.author.set_last_written(last);
            }
        }
        node
    }

    /// Runs `action` after those of `steps` that are in `known_mask`. Returns `None` if it is refused or changes nothing.
    fn run_action(&self, steps: &[Step], known_mask: u32, action: Action) -> Option<Step> {
        let known = (steps.iter().enumerate()).filter(|(index, _)| known_mask >> index & 1 == 1);
        let mut node = self.create_node(action.actor, known.map(|(_, step)| step));
        let (state, key) = (
            node.get_state(),
            self.nodes[action.target as usize].get_key(),
        );
        let own_grant = find_active_grant(&state, &node.get_key().signing)?;
        let role = find_active_grant(&state, &key.signing).map(|grant| grant.role);
        let mut rng = ChaCha8Rng::seed_from_u64(1000 + steps.len() as u64);
        let mut transaction = node.author.begin(&node.history, &mut rng).ok()?;
        transaction.has_provisional_cutoffs = true;
        let segments = match action.verb {
            Verb::Remove(cutoff) => {
                let options = RemovalOptions {
                    cutoff,
                    widen: false,
                };
                transaction.remove_member(&key, &options).ok()?.1
            }
            verb => {
                match verb {
                    Verb::SetRole(new_role) if role? == new_role => return None,
                    Verb::SetRole(new_role) if role? < new_role => {
                        transaction.raise_role(&key, new_role).ok()?
                    }
                    Verb::SetRole(new_role) => {
                        let linked = list_linked_keys(&RoleChanges::new(&state), &[key]);
                        for key in linked.iter().chain([&key]) {
                            if find_active_grant(&state, &key.signing)?.role > new_role {
                                transaction.lower_role(key, new_role).ok()?;
                            }
                        }
                    }
                    Verb::Add(role) => _ = transaction.add_member(&key, role, "name").ok()?,
                    Verb::Redeem => _ = transaction.redeem_invitation(&key, [""; 2]).ok()?,
                    _ => {
                        let revoke = Revoke {
                            grant: transaction.add_member(&key, Role::Reader, "").ok()?,
                            cutoff: Vec::new(),
                            replaces: vec![REMOVAL_MARKER],
                        };
                        transaction.push_body(Body::Revoke(revoke)).ok()?;
                    }
                }
                transaction.finish().ok()?
            }
        };
        Some(Step {
            action,
            known_mask,
            grant: own_grant.id,
            role: own_grant.role,
            segments,
        })
    }

    /// Runs each `(known_mask, actor, verb, target)` of `rows`, none of which may be refused.
    fn run_actions(&self, rows: &[(u32, u8, Verb, u8)]) -> Vec<Step> {
        let mut steps = Vec::new();
        for &(known_mask, actor, verb, target) in rows {
            let action = Action {
                actor,
                verb,
                target,
            };
            steps.push(self.run_action(&steps, known_mask, action).unwrap());
        }
        steps
    }

    /// Iterates over the steps that can follow `steps`.
    fn iter_next_steps(&self, steps: &[Step]) -> impl Iterator<Item = Step> {
        let masks = list_closed_masks(steps).into_iter();
        let pairs = masks.flat_map(|mask| (0..self.actions.len()).map(move |index| (mask, index)));
        pairs.filter_map(|(mask, index)| self.run_action(steps, mask, self.actions[index]))
    }

    /// Checks `steps` and each of its extensions to `step_count` steps. Returns the number of histories.
    fn check_extensions(&self, steps: &[Step], step_count: usize) -> usize {
        self.check_history(steps);
        if steps.len() == step_count {
            return 1;
        }
        let next_steps = Vec::from_iter(self.iter_next_steps(steps)).into_par_iter();
        let counts =
            next_steps.map(|step| self.check_extensions(&[steps, &[step]].concat(), step_count));
        1 + counts.sum::<usize>()
    }

    /// Checks one history of `step_count` steps per seed.
    fn check_random_histories(&self, step_count: usize) {
        let seed_count =
            std::env::var("GANNET_REMOVAL_SEED_COUNT").map_or(300, |text| text.parse().unwrap());
        (0..seed_count).into_par_iter().for_each(|seed: u64| {
            let (mut rng, mut steps) = (ChaCha8Rng::seed_from_u64(seed), Vec::new());
            while steps.len() < step_count {
                let masks = list_closed_masks(&steps);
                let action = self.actions[rng.random_range(0..self.actions.len())];
                let step = self.run_action(&steps, masks[rng.random_range(0..masks.len())], action);
                steps.extend(step);
            }
            self.check_history(&steps);
        });
    }

    fn check_history(&self, steps: &[Step]) {
        let description = Vec::from_iter(steps.iter().map(|step| (step.action, step.known_mask)));
        let node = self.create_node(CREATOR, steps);
        let state = node.get_state();
        let expected = summarize_state(&state);
        for order in list_orders(steps, &[]).into_iter().skip(1) {
            let other = self.create_node(CREATOR, order.iter().map(|index| &steps[*index]));
            assert_eq!(
                summarize_state(&other.get_state()),
                expected,
                "order {order:?} of {description:?}"
            );
        }
        assert_eq!(
            summarize_state(&reload_state(&node, &node.history)),
            expected,
            "reloaded {description:?}"
        );

        let is_member = |number: u8| node.is_member(&self.nodes[number as usize]);
        for (index, step) in steps.iter().enumerate() {
            if matches!(step.action.verb, Verb::Remove(_)) && is_member(step.action.target) {
                assert!(
                    may_keep_access(&state, steps, index),
                    "step {index} is undone in {description:?}"
                );
            }
        }
        for number in DEVICES {
            assert!(
                is_member(number) || may_lose_access(steps, number),
                "device {number} lost access in {description:?}"
            );
        }

        assert!(
            is_member(TABLET) || !is_member(NEWCOMER) || !is_added_concurrently_by_tablet(steps),
            "the removed tablet has added a member in {description:?}"
        );

        // After the plain revocations, no override is left, so release 0.4.0 decides the same.
        let is_overridden = |state: &RepositoryState| {
            let membership = state.get_membership();
            (membership.get_ranking().iter())
                .any(|id| membership.get_status(id).unwrap().is_overridden())
        };
        if is_overridden(&state) {
            let mut recovery = Node::new(RECOVERY_NODE, node.get_repository());
            recovery.history = node.history.clone();
            let transaction = recovery.author.begin(&recovery.history, &mut recovery.rng);
            let (_, segments) = transaction.unwrap().revoke_overridden_grants().unwrap();
            recovery.append_segments(segments);
            let settled = recovery.get_state();
            assert!(
                !is_overridden(&settled),
                "an override stays in {description:?}"
            );
            let mut actual = summarize_state(&settled);
            actual
                .effective
                .retain(|id, _| expected.effective.contains_key(id));
            assert_eq!(
                actual, expected,
                "the plain revocations change {description:?}"
            );
        }
    }
}

/// What must not depend on the order of arrival.
#[derive(Debug, PartialEq)]
struct Summary {
    /// By device, its role, and whether it is contested. A replica serves the contender that it admitted first.
    roles: [(Option<Role>, bool); DEVICES.len()],
    ranking: Vec<GrantId>,
    is_invitation_open: bool,
    /// By the id of each membership operation, whether it is effective.
    effective: BTreeMap<OperationId, bool>,
}

fn summarize_state(state: &RepositoryState) -> Summary {
    static KEYS: LazyLock<[PeerKey; DEVICES.len()]> =
        LazyLock::new(|| DEVICES.map(|number| create_secret(number).get_peer_key()));
    static INVITATION_KEY: LazyLock<PeerKey> =
        LazyLock::new(|| create_secret(INVITATION).get_peer_key());
    let (membership, records) = (state.get_membership(), state.get_membership_records());
    Summary {
        roles: KEYS.map(|key| match membership.get_member_state(&key) {
            _ if membership.is_contested(&key) => (None, true),
            MemberState::Member { role, .. } => (Some(role), false),
            _ => (None, false),
        }),
        ranking: membership.get_ranking().to_vec(),
        is_invitation_open: membership.is_invitation(&INVITATION_KEY),
        effective: (records
            .iter()
            .map(|record| (record.locator.id, state.is_effective(record.point))))
        .collect(),
    }
}

/// Returns the state of `node` as a store loads it from its rows, with the segments of `source`.
fn reload_state(node: &Node, source: &MemoryHistory) -> RepositoryState {
    let stored = node
        .history
        .get_state_or_empty(&node.get_repository())
        .unwrap();
    let mut state = RepositoryState::new(node.get_repository());
    let update = StateUpdate {
        totals: *stored.get_totals(),
        branches: (0..).zip(stored.get_branches().iter().cloned()).collect(),
        records: (stored
            .get_membership_records()
            .iter()
            .map(|record| (**record).clone()))
        .collect(),
    };
    state.apply(update).unwrap();
    state.resolve_causality(source);
    state
}

/// Returns the subsets of `steps` that contain the predecessors of each of their steps.
fn list_closed_masks(steps: &[Step]) -> Vec<u32> {
    let is_closed = |mask: &u32| {
        (steps.iter().enumerate())
            .all(|(index, step)| mask >> index & 1 == 0 || step.known_mask & !mask == 0)
    };
    (0..1 << steps.len()).filter(is_closed).collect()
}

/// Returns each order of arrival of `steps` that starts with the indexes `prefix`.
fn list_orders(steps: &[Step], prefix: &[usize]) -> Vec<Vec<usize>> {
    if prefix.len() == steps.len() {
        return vec![prefix.to_vec()];
    }
    let mask: u32 = prefix.iter().map(|index| 1 << index).sum();
    (0..steps.len())
        .filter(|index| !prefix.contains(index) && steps[*index].known_mask & !mask == 0)
        .flat_map(|index| list_orders(steps, &[prefix, &[index]].concat()))
        .collect()
}

/// Returns whether the rule lets the target of the removal `steps[index]` be a member.
fn may_keep_access(state: &RepositoryState, steps: &[Step], index: usize) -> bool {
    let (removal, membership) = (&steps[index], state.get_membership());
    let Action { actor, target, .. } = removal.action;
    let remover = membership.get_status(&removal.grant).unwrap();
    // The remover's own grant lost to a removal or to a cutoff.
    let is_unauthorized = steps.iter().any(|step| {
        let mut ids = step.segments.iter().flat_map(|segment| segment.get_ids());
        ids.any(|id| id.0 == removal.grant.0)
    }) && (!remover.is_issued || !remover.overrides.is_empty());
    is_unauthorized
        || steps.iter().any(|step| {
            // Two forks of one log can have the same revocation.
            let is_later = steps.iter().enumerate().any(|(index, other)| {
                step.known_mask >> index & 1 == 1
                    && other.segments[0].get_ids()[0] == removal.segments[0].get_ids()[0]
            });
            match step.action.verb {
                Verb::Remove(Cutoff::Nothing) => {
                    step.action.target == actor || (step.action.target, actor) == (LAPTOP, TABLET)
                }
                _ if step.action.target != target => false,
                // A non-admin's removal does not end a grant that somebody else gave, or that it gave as an admin.
                Verb::Add(_) | Verb::Redeem => {
                    is_later
                        || (removal.role < Role::Admin
                            && (step.action.actor != actor || step.role == Role::Admin))
                }
                _ => false,
            }
        })
}

/// Returns whether only [`TABLET`] has added [`NEWCOMER`], and each such step is concurrent with each removal of the tablet.
/// A role change adds no member.
fn is_added_concurrently_by_tablet(steps: &[Step]) -> bool {
    let select_steps = |is_selected: fn(&Action) -> bool| {
        Vec::from_iter((steps.iter().enumerate()).filter(|(_, step)| is_selected(&step.action)))
    };
    let removals =
        select_steps(|action| action.target == TABLET && matches!(action.verb, Verb::Remove(_)));
    !removals.is_empty()
        && select_steps(|action| {
            action.target == NEWCOMER && !matches!(action.verb, Verb::SetRole(_))
        })
        .iter()
        .all(|(index, step)| {
            step.action.actor == TABLET
                && (removals.iter()).all(|(other_index, other)| {
                    (step.known_mask >> other_index | other.known_mask >> index) & 1 == 0
                })
        })
}

/// Returns whether any step may end the access of the device `number`.
fn may_lose_access(steps: &[Step], number: u8) -> bool {
    let is_removal = |step: &Step| match step.action.verb {
        Verb::Remove(_) => {
            step.action.target == number || (step.action.target, number) == (LAPTOP, TABLET)
        }
        _ => false,
    };
    let removal_mask: u32 = (steps.iter().enumerate())
        .map(|(index, step)| u32::from(is_removal(step)) << index)
        .sum();
    // The creator's grant gives access if it follows every removal.
    let is_added_again = steps.iter().any(|step| {
        (step.action.actor, step.action.target) == (CREATOR, number)
            && matches!(step.action.verb, Verb::Add(_))
            && removal_mask & !step.known_mask == 0
    });
    number == NEWCOMER || (removal_mask != 0 && !is_added_again)
}

#[test]
fn removal_is_final_in_every_interleaving_of_two_actions() {
    let history_count = Scenario::new().check_extensions(&[], 2);
    assert!(
        history_count > 1000,
        "only {history_count} histories were checked"
    );
}

#[test]
fn removal_is_final_in_random_interleavings_of_five_actions() {
    Scenario::new().check_random_histories(5);
}

#[test]
#[ignore = "takes minutes of CPU time"]
fn removal_is_final_in_every_interleaving_of_three_actions() {
    println!("{} histories", Scenario::new().check_extensions(&[], 3));
}

#[test]
fn removal_keeps_the_cutoff_of_an_earlier_lowering_that_does_not_apply() {
    let scenario = Scenario::new();
    for remover in [ADMIN, LAPTOP] {
        let mut steps = Vec::new();
        for (known_mask, actor, verb, target) in [
            (0b000, ADMIN, Verb::SetRole(Role::Reader), TABLET),
            (0b001, remover, Verb::Remove(Cutoff::Current), TABLET),
            (0b000, TABLET, Verb::Add(Role::Writer), NEWCOMER),
            (0b100, CREATOR, Verb::SetRole(Role::Writer), ADMIN),
        ] {
            let action = Action {
                actor,
                verb,
                target,
            };
            steps.push(scenario.run_action(&steps, known_mask, action).unwrap());
        }
        scenario.check_history(&steps);
    }
}

#[test]
fn removal_is_final_in_every_interleaving_of_four_actions_on_a_linker() {
    let mut scenario = Scenario::new();
    scenario.actions = Vec::from(
        [
            (ADMIN, Verb::SetRole(Role::Reader), TABLET),
            (ADMIN, Verb::Remove(Cutoff::Current), TABLET),
            (TABLET, Verb::Add(Role::Writer), NEWCOMER),
            (CREATOR, Verb::SetRole(Role::Reader), TABLET),
            (CREATOR, Verb::SetRole(Role::Admin), NEWCOMER),
        ]
        .map(|(actor, verb, target)| Action {
            actor,
            verb,
            target,
        }),
    );
    let history_count = scenario.check_extensions(&[], 4);
    assert!(
        history_count > 1000,
        "only {history_count} histories were checked"
    );
}

#[test]
#[ignore = "takes minutes of CPU time"]
fn removal_is_final_in_every_interleaving_of_four_of_all_actions_on_a_linker() {
    println!(
        "{} histories",
        Scenario::with_linker_actions().check_extensions(&[], 4)
    );
}

#[test]
fn removal_is_final_in_random_interleavings_of_six_actions_on_a_linker() {
    Scenario::with_linker_actions().check_random_histories(6);
}

#[test]
fn removal_keeps_the_operations_under_the_role_change_of_an_excluded_link() {
    let scenario = Scenario::new();
    let mut steps = scenario.run_actions(&[
        (0b000, ADMIN, Verb::SetRole(Role::Reader), TABLET),
        (0b000, TABLET, Verb::Add(Role::Writer), NEWCOMER),
        (0b010, CREATOR, Verb::SetRole(Role::Admin), NEWCOMER),
    ]);
    let mut newcomer = scenario.nodes[NEWCOMER as usize].clone();
    newcomer.pull_from(&scenario.create_node(CREATOR, &steps));
    newcomer.write_file("a", "under the role change");
    let action = Action {
        actor: ADMIN,
        verb: Verb::Remove(Cutoff::Current),
        target: TABLET,
    };
    steps.push(scenario.run_action(&steps, 0b111, action).unwrap());

    let mut creator = scenario.create_node(CREATOR, &steps);
    creator.pull_from(&newcomer);
    assert!(!creator.is_member(&newcomer));
    creator.assert_files(&[("a", "under the role change")]);
}

#[test]
fn removal_ends_the_role_change_of_a_link_under_a_concurrent_grant() {
    let scenario = Scenario::new();
    let steps = scenario.run_actions(&[
        (0b0000, ADMIN, Verb::Remove(Cutoff::Current), TABLET),
        (0b0000, CREATOR, Verb::SetRole(Role::Reader), TABLET),
        (0b0010, TABLET, Verb::Add(Role::Reader), NEWCOMER),
        (0b0110, CREATOR, Verb::SetRole(Role::Writer), NEWCOMER),
    ]);
    scenario.check_history(&steps);
}

#[test]
fn removal_ends_the_role_change_of_a_device_that_a_reissued_link_added() {
    let scenario = Scenario::new();
    let steps = scenario.run_actions(&[
        (0b0000, ADMIN, Verb::Remove(Cutoff::Nothing), LAPTOP),
        (0b0000, CREATOR, Verb::SetRole(Role::Reader), TABLET),
        (0b0010, TABLET, Verb::Add(Role::Reader), NEWCOMER),
        (0b0110, CREATOR, Verb::SetRole(Role::Writer), NEWCOMER),
    ]);
    scenario.check_history(&steps);
    let node = scenario.create_node(CREATOR, &steps);
    assert!(!node.is_member(&scenario.nodes[NEWCOMER as usize]));
}

#[test]
fn removal_keeps_the_role_change_of_a_link_that_its_author_knew() {
    let scenario = Scenario::new();
    for linker_role in [Role::Reader, Role::Admin] {
        for role in [Role::Reader, Role::Admin] {
            // A lowering of the linker has already lowered the link.
            let is_lowered = (linker_role, role) == (Role::Reader, Role::Reader);
            for known_mask in [0b001, 0b111].into_iter().take(2 - usize::from(is_lowered)) {
                let steps = scenario.run_actions(&[
                    (0b000, TABLET, Verb::Add(Role::Writer), NEWCOMER),
                    (0b001, ADMIN, Verb::SetRole(linker_role), TABLET),
                    (0b011, ADMIN, Verb::Remove(Cutoff::Current), TABLET),
                    (known_mask, CREATOR, Verb::SetRole(role), NEWCOMER),
                ]);
                scenario.check_history(&steps);
                let state = scenario.create_node(CREATOR, &steps).get_state();
                let key = scenario.nodes[NEWCOMER as usize].get_key().signing;
                assert_eq!(
                    find_active_grant(&state, &key).map(|grant| grant.role),
                    Some(role),
                    "linker_role {linker_role:?}, known_mask {known_mask:#b}"
                );
            }
        }
    }
}

#[test]
fn lowering_keeps_a_link_that_another_removal_of_its_linker_kept() {
    let scenario = Scenario::new();
    let steps = scenario.run_actions(&[
        (0b00000, ADMIN, Verb::Remove(Cutoff::Current), TABLET),
        (0b00000, CREATOR, Verb::SetRole(Role::Reader), TABLET),
        (0b00010, CREATOR, Verb::SetRole(Role::Writer), TABLET),
        (0b00110, TABLET, Verb::Add(Role::Writer), NEWCOMER),
        (0b01110, CREATOR, Verb::Remove(Cutoff::Current), TABLET),
        (0b11111, CREATOR, Verb::SetRole(Role::Reader), NEWCOMER),
    ]);
    let node = scenario.create_node(CREATOR, &steps);
    assert!(node.is_member(&scenario.nodes[NEWCOMER as usize]));
}

#[test]
fn withheld_part_of_a_removal_ends_access_and_excludes_no_work() {
    let mut creator = Node::create_repository(CREATOR);
    let mut laptop = creator.add_node(LAPTOP, Role::Writer);
    laptop.write_file("a", "under the first grant");
    (creator.run_transaction(|t| t.raise_role(&laptop.get_key(), Role::Admin))).unwrap();
    let mut reader = creator.add_node(READER, Role::Reader);
    sync_all(&mut [&mut creator, &mut laptop, &mut reader]);
    (creator.remove_member(&laptop.get_key(), Cutoff::Current, false)).unwrap();

    let mut segments = list_segments(
        &creator.history,
        creator.get_repository(),
        &reader.get_state(),
    );
    assert_eq!(segments.len(), 3, "expected two revocations and an epoch");
    segments.truncate(1);
    reader.append_segments(segments);
    assert!(!reader.is_member(&laptop));
    reader.assert_files(&[("a", "under the first grant")]);
}

#[test]
fn junior_admin_cannot_remove_a_senior_through_its_former_grant() {
    let mut creator = Node::create_repository(CREATOR);
    let mut promoter = creator.add_node(ADMIN, Role::Admin);
    let senior = creator.add_node(LAPTOP, Role::Writer);
    promoter.pull_from(&creator);
    let former_grant = find_active_grant(&creator.get_state(), &senior.get_key().signing)
        .unwrap()
        .id;
    (promoter.run_transaction(|t| t.raise_role(&senior.get_key(), Role::Admin))).unwrap();
    promoter.write_file("a", "between the promotion and the junior's grant");
    creator.pull_from(&promoter);
    let mut junior = creator.add_node(READER, Role::Admin);

    let revoke = Revoke {
        grant: former_grant,
        cutoff: Vec::new(),
        replaces: vec![REMOVAL_MARKER],
    };
    (junior.run_transaction(|t| t.push_body(Body::Revoke(revoke)))).unwrap();
    creator.pull_from(&junior);
    assert!(creator.is_member(&senior));
}

#[test]
fn grant_whose_segment_is_unreadable_gives_no_access_and_is_not_revoked() {
    let mut creator = Node::create_repository(CREATOR);
    let key = creator.add_node(LAPTOP, Role::Writer).get_key();
    creator.remove_member(&key, Cutoff::Current, false).unwrap();
    let mut laptop = creator.add_node(LAPTOP, Role::Writer);
    let operation = laptop.write_file("a", "after the second grant");

    let mut state = reload_state(&laptop, &MemoryHistory::default());
    let (point, _) = state.locate(&laptop.history, &operation).unwrap().unwrap();
    let own_grant = find_active_grant(&state, &creator.get_key().signing).unwrap();
    assert!(!state.get_membership().is_member(&key.signing) && state.is_effective(point));
    assert_eq!(list_revocable_overridden_grants(&state, own_grant), []);
    state.resolve_causality(&laptop.history);
    assert!(state.get_membership().is_member(&key.signing));
}
