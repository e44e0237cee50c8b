//! Reads a listener's UDP socket and passes each datagram to its connection.

use std::{
    collections::HashMap,
    net::{IpAddr, SocketAddr},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use parking_lot::{Mutex, RwLock};
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc},
    task::JoinSet,
};

use super::{
    address_token::TokenIssuer,
    endpoint::{Endpoint, Path, SharedLink, Validation},
    flow::MAX_ANSWER_PACKETS,
    inbox::Inbox,
    packet::{
        ConnectionId, Header, PROBE, PROBE_ANSWER, PROLOGUE, PacketCipher, build_version_refusal,
        read_version,
    },
    send_budget::SendBudget,
    socket::{Datagrams, Socket},
    stream::{Source, create_stream},
};
use crate::{
    ByteCounters, Confirmation, Connection, PathTiming, TRANSPORT_VERSION,
    fair_queue::FairQueue,
    get_site_address, noise,
    noise::{Rejection, Responder},
};

/// The most UDP connections whose source address may be spoofed, unless the limit on all is above its default.
/// Further clients fall back to TCP.
pub const MAX_UNVALIDATED_CONNECTIONS: usize = 2048;
/// The default of [`super::UdpConnections::set_limit`].
const MAX_CONNECTIONS: usize = 65_536;
/// The most datagrams that wait for one connection's task, and for its handshake.
const MAX_QUEUED_DATAGRAMS: usize = 2048;
const MAX_QUEUED_REQUESTS: usize = 64;
/// After this many datagrams, about a millisecond, a socket that is never empty lets a connection have its turn.
const MAX_DATAGRAMS_PER_TURN: usize = 2048;

type ConnectionKey = (SocketAddr, ConnectionId);

/// The connections of all sockets on one port. The kernel may move a client to another of those sockets.
pub(crate) struct Router {
    pub(super) connections: RwLock<HashMap<ConnectionKey, Route>>,
    max_connection_count: AtomicUsize,
    pub(super) has_new_connection: Notify,
    shared_links: Mutex<HashMap<IpAddr, Arc<SharedLink>>>,
    validation_permits: Arc<Semaphore>,
    buffered_bytes: Arc<AtomicUsize>,
    tokens: TokenIssuer,
}

pub(super) struct Route {
    inbox: Arc<Inbox>,
    pub local_ip: Option<IpAddr>,
}

struct Server {
    context: Arc<Context>,
    router: Arc<Router>,
    tasks: JoinSet<ConnectionKey>,
}

struct Context {
    socket: Arc<Socket>,
    fair_queue: FairQueue,
    responder: Arc<Responder>,
    accepted: mpsc::Sender<Connection>,
}

/// A request from an unknown connection, with the resources reserved for it.
struct Arrival {
    connection_id: ConnectionId,
    request: noise::Request,
    datagram: Datagrams,
    later_datagrams: Arc<Inbox>,
    permit: OwnedSemaphorePermit,
    send_budget: SendBudget,
    shared_link: Arc<SharedLink>,
    permitted_packet_count: u8,
}

/// Serves `socket` until `accepted` is closed and every connection has ended.
pub(crate) async fn run_server(
    socket: Arc<Socket>,
    fair_queue: FairQueue,
    router: Arc<Router>,
    responder: Arc<Responder>,
    accepted: mpsc::Sender<Connection>,
) {
    let context = Arc::new(Context {
        socket,
        fair_queue,
        responder,
        accepted,
    });
    let mut server = Server {
        context: context.clone(),
        router,
        tasks: JoinSet::new(),
    };
    let (mut datagrams, mut routed_count) = (Vec::new(), 0);
    loop {
        tokio::select! {
            // An error on an unconnected socket concerns one datagram.
            _ = context.socket.receive(&mut datagrams) => {
                routed_count += datagrams.iter().map(Datagrams::count_datagrams).sum::<usize>();
                datagrams.drain(..).for_each(|datagram| server.route_datagram(datagram));
                if routed_count >= MAX_DATAGRAMS_PER_TURN {
                    routed_count = 0;
                    tokio::task::yield_now().await;
                }
            }
            Some(outcome) = server.tasks.join_next() => match outcome {
                Ok(key) => server.router.remove_connection(&key),
                Err(_) => server.router.connections.write().retain(|_, route| Arc::strong_count(&route.inbox) > 1),
            },
            () = context.accepted.closed(), if server.tasks.is_empty() => return,
        }
    }
}

impl Router {
    pub fn new() -> Self {
        Self {
            connections: RwLock::default(),
            max_connection_count: MAX_CONNECTIONS.into(),
            has_new_connection: Notify::new(),
            shared_links: Mutex::default(),
            buffered_bytes: Arc::default(),
            tokens: TokenIssuer::new(),
            validation_permits: Arc::new(Semaphore::new(MAX_UNVALIDATED_CONNECTIONS)),
        }
    }

    /// Sets the most connections. A server for more has room for more handshakes too, since each lasts a round trip.
    pub(super) fn set_limit(&self, count: usize) {
        let previous = count_validation_permits(self.max_connection_count.swap(count, Relaxed));
        let (permits, current) = (&self.validation_permits, count_validation_permits(count));
        permits.add_permits(current.saturating_sub(previous));
        permits.forget_permits(previous.saturating_sub(current));
    }

    /// Returns whether over half of the permitted unvalidated connections are open.
    pub(super) fn is_crowded(&self) -> bool {
        let permit_count = count_validation_permits(self.max_connection_count.load(Relaxed));
        self.validation_permits.available_permits() < permit_count / 2
    }

    /// Returns the queue and the address's counts of a new connection, unless `key` is known or the limit is reached.
    fn add_connection(
        &self,
        key: ConnectionKey,
        local_ip: Option<IpAddr>,
    ) -> Option<(Arc<Inbox>, Arc<SharedLink>)> {
        let mut connections = self.connections.write();
        if connections.len() >= self.max_connection_count.load(Relaxed)
            || connections.contains_key(&key)
        {
            return None;
        }
        let inbox = Arc::<Inbox>::default();
        connections.insert(
            key,
            Route {
                inbox: inbox.clone(),
                local_ip,
            },
        );
        self.has_new_connection.notify_one();
        let mut shared_links = self.shared_links.lock();
        let counts = shared_links
            .entry(get_site_address(key.0.ip()))
            .or_default();
        Some((inbox, counts.clone()))
    }

    fn remove_connection(&self, key: &ConnectionKey) {
        self.connections.write().remove(key);
        let (mut shared_links, ip) = (self.shared_links.lock(), get_site_address(key.0.ip()));
        if shared_links
            .get(&ip)
            .is_some_and(|count| Arc::strong_count(count) == 1)
        {
            shared_links.remove(&ip);
        }
    }
}

fn count_validation_permits(max_connection_count: usize) -> usize {
    (max_connection_count / (MAX_CONNECTIONS / MAX_UNVALIDATED_CONNECTIONS))
        .max(MAX_UNVALIDATED_CONNECTIONS)
}

impl Server {
    fn route_datagram(&mut self, datagram: Datagrams) {
        if datagram.bytes[..] == PROBE {
            let token = self.router.tokens.issue_token(datagram.remote_address.ip());
            return self
                .context
                .reply(&datagram, &[&PROBE_ANSWER[..], &token].concat());
        }
        if read_version(&datagram.bytes) != Some(TRANSPORT_VERSION) {
            if let Some(refusal) =
                build_version_refusal(&datagram.bytes, self.context.responder.get_peer_key())
            {
                self.context.reply(&datagram, &refusal);
            }
            return;
        }
        let Some((connection_id, header)) = Header::decode(&datagram.bytes) else {
            return;
        };
        let (header, permitted_packet_count) = match header {
            Header::PermittingRequest([bytes @ .., packet_count]) => {
                let is_valid = self
                    .router
                    .tokens
                    .is_valid(&bytes[noise::REQUEST_BYTES..], datagram.remote_address.ip());
                let request = std::array::from_fn(|index| bytes[index]);
                (
                    Header::Request(request),
                    u8::from(is_valid) * packet_count.min(MAX_ANSWER_PACKETS),
                )
            }
            header => (header, 0),
        };
        let connections = self.router.connections.read();
        match (
            connections
                .get(&(datagram.remote_address, connection_id))
                .map(|route| &route.inbox),
            header,
        ) {
            (Some(inbox), Header::Request(_) | Header::EarlyData) => {
                inbox.push_datagrams(datagram, MAX_QUEUED_REQUESTS)
            }
            (Some(inbox), Header::Data) => inbox.push_datagrams(datagram, MAX_QUEUED_DATAGRAMS),
            (None, Header::Request(request)) => {
                drop(connections);
                self.add_connection(connection_id, request, datagram, permitted_packet_count)
            }
            (None, Header::Data) => self
                .context
                .reply(&datagram, &Header::Reset.encode(&connection_id)),
            _ => {}
        }
    }

    fn add_connection(
        &mut self,
        connection_id: ConnectionId,
        request: noise::Request,
        datagram: Datagrams,
        permitted_packet_count: u8,
    ) {
        let Ok(permit) = self.router.validation_permits.clone().try_acquire_owned() else {
            return;
        };
        if self.context.accepted.is_closed() {
            return;
        }
        let key = (datagram.remote_address, connection_id);
        let Some((later_datagrams, shared_link)) =
            self.router.add_connection(key, datagram.local_ip)
        else {
            return;
        };
        let arrival = Arrival {
            connection_id,
            request,
            datagram,
            later_datagrams,
            permit,
            send_budget: SendBudget::new(self.router.buffered_bytes.clone()),
            shared_link,
            permitted_packet_count,
        };
        let context = self.context.clone();
        self.tasks.spawn(async move {
            if let Some(task) = context.accept(arrival) {
                task.await;
            }
            key
        });
    }
}

impl Context {
    /// Runs the handshake, hands the connection to the listener, and returns its task.
    fn accept(&self, arrival: Arrival) -> Option<impl Future<Output = ()> + use<>> {
        let (connection_id, datagram) = (arrival.connection_id, arrival.datagram);
        let accepted = match self.responder.accept(&arrival.request, PROLOGUE) {
            Ok(accepted) => accepted,
            Err(Rejection::Replay) => return None,
            Err(Rejection::WrongKey) => {
                let header = Header::WrongKey(self.responder.get_peer_key());
                self.reply(&datagram, &header.encode(&connection_id));
                return None;
            }
        };
        let (peer_key, remote_address) = (accepted.peer_key, datagram.remote_address);
        let (counters, confirmation) = (ByteCounters::default(), Confirmation::default());
        let mut endpoint = Endpoint::new(
            Path {
                socket: self.socket.clone(),
                remote_address,
                local_ip: datagram.local_ip,
            },
            PacketCipher::for_server(connection_id, accepted),
            Validation::AwaitingClient {
                permit: arrival.permit,
                confirmation: confirmation.clone(),
            },
            counters.clone(),
            datagram.arrival_time,
            Some(arrival.shared_link),
        );
        endpoint.send_budget = arrival.send_budget;
        endpoint.flow.permit_answer(arrival.permitted_packet_count);
        endpoint.handle_datagrams(datagram);
        let timing = PathTiming::new(endpoint.flow.get_allowance());
        endpoint.timing = timing.clone();
        let (reader, writer, task) =
            create_stream(endpoint, Source::Server(arrival.later_datagrams));
        // A connection that the listener has no room for is dropped, which closes it.
        let _ = self.accepted.try_send(Connection {
            reader,
            writer,
            peer_key,
            remote_address,
            counters,
            confirmation,
            timing,
        });
        Some(self.fair_queue.get_account(peer_key).run(task))
    }

    /// Sends `reply`, which is at most 8 bytes longer than `datagram`, so a spoofed source gains almost nothing.
    fn reply(&self, datagram: &Datagrams, reply: &[u8]) {
        // The client's next packet repeats a reply that was not sent.
        let _ = self.socket.send(
            datagram.remote_address,
            datagram.local_ip,
            reply,
            reply.len(),
        );
    }
}
