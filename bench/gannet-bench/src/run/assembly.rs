//! Connects the devices that setup made to their links, relays and peers.

use std::{
    collections::{BTreeMap, HashMap},
    sync::{
        Arc, OnceLock,
        mpsc::{self, Receiver},
    },
    time::Duration,
};

use anyhow::Result;
use gannet_core::PeerKey;
use gannet_link::LinkId;
use gannet_transport::url::RemoteUrl;
use rayon::prelude::*;

use super::{
    Run,
    member::Member,
    relay::LocalRelay,
    site::{Site, SiteMessage},
    site_network::SiteNetwork,
};
use crate::{
    device::{Environment, FleetDevice, FullDevice, RepositoryRemotes, SimulatedDevice},
    report::Record,
    setup::{DeviceImage, Share, create_relay_identity},
    system::{
        cores::{CoreAssignment, DEVICE_CORE_COUNT},
        gateway::Gateway,
        slow_disk::SlowDisk,
    },
    workload::{FaultKind, FilePlacement, Firewall},
};

/// A server behind a link.
#[derive(Clone, Copy)]
pub struct Endpoint {
    link: LinkId,
    port: u16,
    pin: PeerKey,
}

/// Returns, for each relay, its endpoint and then its mirror's.
pub fn list_relay_endpoints(
    run: &Run,
    relay: Option<&LocalRelay>,
    gateway: Option<&Gateway>,
) -> Result<Vec<Vec<Endpoint>>> {
    let link = run.network.relay_link;
    let Some((remote, gateway)) = run.options.remote.as_ref().zip(gateway) else {
        return Ok(vec![
            relay
                .iter()
                .map(|relay| Endpoint {
                    link,
                    port: relay.get_url().port,
                    pin: relay.get_url().pin,
                })
                .collect(),
        ]);
    };
    let mut endpoints = vec![Vec::new(); remote.relay_addresses.len()];
    for (relay_index, addresses) in remote.relay_addresses.iter().enumerate() {
        for (offset, address) in addresses.iter().enumerate() {
            let identity = create_relay_identity(
                run.plan.workload.seed,
                &run.options.layout,
                relay_index,
                offset > 0,
            )?;
            let port = gateway.add_server(run.network.get_listen_address(), *address)?;
            endpoints[relay_index].push(Endpoint {
                link,
                port,
                pin: identity.get_transport().get_peer_key(),
            });
        }
    }
    Ok(endpoints)
}

/// Creates the sites, offline, with the holders of requested files serving.
pub fn create_sites(
    run: &Run,
    environment: &Arc<Environment>,
    share: &Share,
    relays: &[Vec<Endpoint>],
    images: BTreeMap<usize, Vec<DeviceImage>>,
) -> Result<Vec<(Site, Option<Receiver<SiteMessage>>)>> {
    let plan = run.plan;
    let mut sites = Vec::new();
    let mut holders = HashMap::<usize, Vec<(usize, Endpoint)>>::new();
    for (site_index, images) in images {
        let group_index = plan.sites[site_index].group_index;
        let group = &plan.workload.groups[group_index];
        let mut network = SiteNetwork::create(run, site_index, environment.get_cores())?;
        let is_serving = plan
            .workload
            .groups
            .iter()
            .any(|other| other.fetch_group == group.name);
        let (mut members, mut lan_members) = (Vec::new(), Vec::new());
        let site_syncs = tokio::sync::watch::Sender::default();
        for image in images {
            let (device_index, pin) = (image.device_index, image.secret.get_peer_key());
            let mut device: Box<dyn FleetDevice> = match plan.devices[device_index].is_full {
                true => Box::new(FullDevice::new(
                    environment.clone(),
                    image,
                    network.get_attachment(members.len(), create_slow_disk(run, device_index)?),
                    plan.is_daemon(device_index),
                    is_corruptible(run, device_index),
                )),
                false => {
                    let mut device = SimulatedDevice::new(
                        environment.clone(),
                        plan,
                        image,
                        run.files.iter_files(),
                    );
                    if group.site_lan {
                        let neighbors = Arc::<OnceLock<_>>::default();
                        let (link, port) = (
                            network.add_lan_link(run),
                            device.join_lan(neighbors.clone(), site_syncs.clone())?,
                        );
                        lan_members.push((Endpoint { link, port, pin }, neighbors));
                    }
                    Box::new(device)
                }
            };
            if is_serving {
                holders.entry(group_index).or_default().push((
                    device_index,
                    Endpoint {
                        link: network.uplink,
                        port: device.start_serving()?,
                        pin,
                    },
                ));
            }
            members.push(Member::new(run, device_index, device));
        }
        add_lan_routes(run, &lan_members)?;
        network.set_online(run, false, group.has_permanent_lan);
        let (sender, receiver) = mpsc::channel();
        sites.push((
            Site::new(site_index, network, members, sender),
            Some(receiver),
        ));
    }

    let mut assignments = Vec::new();
    for (site, _) in &mut sites {
        for member in &mut site.members {
            assignments.push((
                list_remotes(run, share, relays, &holders, &site.network, member.index)?,
                member,
            ));
        }
    }
    assignments
        .into_par_iter()
        .try_for_each(|(remotes, member)| member.device.configure_remotes(remotes))?;
    Ok(sites)
}

/// Lists where the run departs from the workload, apart from the properties of links.
pub fn list_deviations(run: &Run, cores: &CoreAssignment, record: &Record) -> Vec<String> {
    let (plan, workload, relay) = (run.plan, &run.plan.workload, &record.relay);
    let mut deviations = Vec::new();
    let mut add_if =
        |condition: bool, text: &str| deviations.extend(condition.then(|| text.to_owned()));
    add_if(
        run.options.skip_baseline,
        "the transport baseline was not measured",
    );
    add_if(
        cores.other_cores.len() < DEVICE_CORE_COUNT,
        "a full device's 2 cores: this host has fewer",
    );
    add_if(
        record.traffic.iter().any(|entry| {
            plan.devices[entry.device_index].is_full && is_corruptible(run, entry.device_index)
        }),
        "peer_corrupt on full devices: their stores are served from the generator's process",
    );
    for index in record.traffic.iter().map(|entry| entry.device_index) {
        let (is_full, group) = (
            plan.devices[index].is_full,
            &workload.groups[plan.devices[index].group_index],
        );
        add_if(
            group.site_lan
                && is_full
                && !plan
                    .get_site(index)
                    .devices
                    .clone()
                    .all(|other| plan.is_daemon(other)),
            "site_lan for a full device, unless it and its neighbor are daemons",
        );
        add_if(
            !is_full && group.has_documents(),
            "documents and media on simulated devices: they receive only the operations",
        );
        let mut memberships = plan.get_site(index).memberships.iter();
        add_if(
            is_full
                && group.has_working_directories
                && memberships.any(|entry| {
                    !entry.is_checked_out
                        && !plan.repositories[entry.repository_index].is_for_documents
                }),
            "has_working_directories beyond max_checkout_file_count, and for a group's file repository",
        );
        add_if(
            !is_full && group.firewall == Firewall::HttpsProxy,
            "https_proxy for simulated devices: they use TCP",
        );
    }
    if run.has_other_hosts() {
        add_if(
            true,
            "relay limits, cold cache and relay faults: the relays are on other hosts",
        );
        add_if(
            true,
            "end-to-end TCP: connections end at each host's gateway, and relay_bandwidth_kbit_s applies per host",
        );
        add_if(
            true,
            "the relay's store is not read: download sets are what arrived, and acknowledgements are checked only by convergence",
        );
        add_if(
            workload
                .groups
                .iter()
                .any(|group| !group.fetch_group.is_empty()),
            "fetch_group reaches only holders on the same host",
        );
        return deviations;
    }
    add_if(
        !cores.is_exclusive,
        "relay_core_count: too few cores, so the relay shares them",
    );
    // The cache starts empty, so it never holds more than the relay has read and written.
    let memory_bound_mib =
        (relay.relay_peak_rss_bytes + relay.relay_disk_read_bytes + relay.relay_disk_write_bytes)
            >> 20;
    let conclusion = if memory_bound_mib <= workload.relay_memory_mib {
        "the limit was never reached"
    } else {
        "it may have been exceeded"
    };
    add_if(
        true,
        &format!(
            "relay_memory_mib for the page cache: RSS plus all disk I/O was {memory_bound_mib} MiB, so {conclusion}"
        ),
    );
    add_if(
        workload.has_fault(&[FaultKind::RelayWithhold, FaultKind::RelayCorrupt]),
        "the relay is the production server behind a test double, not `gannet relay`",
    );
    deviations
}

/// Gives each of a site's simulated `members` the URLs of the others.
fn add_lan_routes(run: &Run, members: &[(Endpoint, Arc<OnceLock<Vec<RemoteUrl>>>)]) -> Result<()> {
    for (client, neighbors) in members {
        let mut urls = Vec::new();
        for (server, _) in members
            .iter()
            .filter(|(server, _)| server.pin != client.pin)
        {
            let address = run
                .network
                .emulator
                .add_route(client.link, server.link, server.port)?;
            urls.push(RemoteUrl::new(address, server.pin));
        }
        neighbors.get_or_init(|| urls);
    }
    Ok(())
}

fn create_slow_disk(run: &Run, device_index: usize) -> Result<Option<SlowDisk>> {
    let device = &run.plan.devices[device_index];
    let delay_s = run.plan.workload.groups[device.group_index].flush_delay_ms / 1000.0;
    let create_disk = || SlowDisk::new(Duration::from_secs_f64(delay_s));
    Ok(device.has_slow_disk.then(create_disk).transpose()?)
}

fn is_corruptible(run: &Run, device_index: usize) -> bool {
    run.plan.faults.iter().any(|planned| {
        planned.fault.kind == FaultKind::PeerCorrupt && planned.targets.contains(&device_index)
    })
}

fn list_remotes(
    run: &Run,
    share: &Share,
    relays: &[Vec<Endpoint>],
    holders: &HashMap<usize, Vec<(usize, Endpoint)>>,
    network: &SiteNetwork,
    device_index: usize,
) -> Result<Vec<RepositoryRemotes>> {
    let plan = run.plan;
    let create_url = |endpoint: &Endpoint| {
        Ok(RemoteUrl::new(
            network.add_route(run, device_index, endpoint.link, endpoint.port)?,
            endpoint.pin,
        ))
    };
    let mut remotes = Vec::new();
    for membership in &plan.get_site(device_index).memberships {
        let repository_index = membership.repository_index;
        let file_group_index = plan.repositories[repository_index].file_group_index;
        let placement = file_group_index.map(|index| plan.workload.groups[index].file_placement);
        let is_fetched = plan.find_fetched_repository(device_index) == Some(repository_index);
        let peers = file_group_index
            .filter(|_| is_fetched)
            .and_then(|index| holders.get(&index))
            .into_iter()
            .flatten();
        let directory = run
            .options
            .layout
            .get_document_directory(device_index, repository_index);
        remotes.push(RepositoryRemotes {
            repository: run
                .get_ledger(repository_index)
                .get_archive()
                .get_repository(),
            relays: relays[share.select_relay(repository_index)]
                .iter()
                .map(create_url)
                .collect::<Result<_>>()?,
            is_relay_operations_only: matches!(
                placement,
                Some(FilePlacement::AllPeers | FilePlacement::ThreePeers)
            ),
            peers: peers
                .filter(|(index, _)| *index != device_index)
                .map(|(_, endpoint)| create_url(endpoint))
                .collect::<Result<_>>()?,
            is_fetched,
            has_files: placement.is_some(),
            document_directory: plan.repositories[repository_index]
                .is_for_documents
                .then(|| directory.clone()),
            is_selecting_media: plan.devices[device_index].is_selecting_media
                || plan.repositories[repository_index].media.is_empty(),
            checkout_directory: membership.is_checked_out.then_some(directory),
        });
    }
    Ok(remotes)
}
