//! The links and routes that the emulator's threads share.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use parking_lot::{Mutex, RwLock};

use crate::{Direction, Host, Link, LinkParameters, LinkProfile};

/// Names a link of one [`Emulator`](crate::Emulator).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(u32);

/// The links that a packet crosses, in order.
pub(crate) type Path = [(LinkId, Direction); 2];

pub(crate) struct Topology {
    seed: u64,
    pub start_time: Instant,
    links: RwLock<Vec<Mutex<Link>>>,
    routes: RwLock<Routes>,
    pub is_shaping: AtomicBool,
}

#[derive(Default)]
struct Routes {
    routes: Vec<Route>,
    /// By the links of the client, of the server and of the LAN host.
    indexes: HashMap<(LinkId, LinkId, Option<LinkId>), u32>,
}

#[derive(Clone)]
pub(crate) struct Route {
    pub client: LinkId,
    pub server: LinkId,
    /// The one LAN host that may use the route, or `None` for clients in the emulator's namespace.
    pub host: Option<Arc<Host>>,
}

impl Topology {
    pub fn new(seed: u64) -> Self {
        Self {
            seed,
            start_time: Instant::now(),
            links: RwLock::default(),
            routes: RwLock::default(),
            is_shaping: AtomicBool::new(true),
        }
    }

    pub fn read_clock(&self) -> Duration {
        self.start_time.elapsed()
    }

    pub fn add_link(
        &self,
        parameters: LinkParameters,
        profile: LinkProfile,
        seed: Option<u64>,
    ) -> LinkId {
        let mut links = self.links.write();
        let index = links.len() as u32;
        let seed = seed.unwrap_or(self.seed.rotate_left(32) ^ u64::from(index));
        links.push(Mutex::new(Link::with_profile(parameters, profile, seed)));
        LinkId(index)
    }

    pub fn with_link<T>(&self, link: LinkId, action: impl FnOnce(&mut Link) -> T) -> T {
        action(&mut self.links.read()[link.0 as usize].lock())
    }

    /// Returns the index of `route`, and adds it if it is new.
    pub fn add_route(&self, route: Route) -> u32 {
        let Routes { routes, indexes } = &mut *self.routes.write();
        let key = (
            route.client,
            route.server,
            route.host.as_ref().map(|host| host.link),
        );
        *indexes.entry(key).or_insert_with(|| {
            routes.push(route);
            routes.len() as u32 - 1
        })
    }

    pub fn find_route(&self, route_index: u32) -> Option<Route> {
        self.routes.read().routes.get(route_index as usize).cloned()
    }

    /// Returns whether traffic on `path` is shaped. Two hosts of one site are on an ideal local network.
    pub fn is_shaped(&self, path: &Path) -> bool {
        self.is_shaping.load(Ordering::Relaxed) && path[0].0 != path[1].0
    }

    pub fn is_online(&self, path: &Path) -> bool {
        !self.is_shaped(path)
            || path
                .iter()
                .all(|&(link, _)| self.with_link(link, |link| link.is_online))
    }
}

pub(crate) fn build_path(source: LinkId, destination: LinkId) -> Path {
    [
        (source, Direction::Upload),
        (destination, Direction::Download),
    ]
}
