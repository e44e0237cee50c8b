//! Proof that a client has received a probe's answer at its address. With it, a server may answer
//! a first flight with more than three times its size, which saves a download one round trip.

use std::{net::IpAddr, time::Instant};

use aws_lc_rs::constant_time::verify_slices_are_equal;

/// A token is valid in its period and the next.
const PERIOD_SECONDS: u64 = 60;

pub(crate) type AddressToken = [u8; 8];
/// The first bytes of a token. They depend only on the client's public network, so they tell one network from another.
/// Those of release 0.4.0 change with each period.
pub(crate) type NetworkTag = [u8; 2];

pub(crate) fn get_network_tag(token: AddressToken) -> NetworkTag {
    [token[0], token[1]]
}

/// A token, and the packets that the server may send before the client has confirmed the handshake.
#[derive(Clone, Copy)]
pub(crate) struct AnswerPermit {
    pub token: AddressToken,
    pub packet_count: u8,
}

pub(super) struct TokenIssuer {
    key: zeroize::Zeroizing<[u8; 32]>,
    start_time: Instant,
}

impl TokenIssuer {
    pub fn new() -> Self {
        let mut key = zeroize::Zeroizing::new([0; 32]);
        getrandom::fill(&mut *key).expect("the operating system provides random bytes");
        Self {
            key,
            start_time: Instant::now(),
        }
    }

    pub fn issue_token(&self, ip: IpAddr) -> AddressToken {
        self.compute_token(ip, self.get_period())
    }

    pub fn is_valid(&self, token: &[u8], ip: IpAddr) -> bool {
        let period = self.get_period();
        let expected =
            [period, period.saturating_sub(1)].map(|period| self.compute_token(ip, period));
        expected
            .iter()
            .any(|expected| verify_slices_are_equal(expected, token).is_ok())
    }

    fn get_period(&self) -> u64 {
        self.start_time.elapsed().as_secs() / PERIOD_SECONDS
    }

    fn compute_token(&self, ip: IpAddr, period: u64) -> AddressToken {
        let hash = blake3::keyed_hash(&self.key, format!("{period} {ip}").as_bytes());
        let tag = compute_network_tag(ip);
        std::array::from_fn(|index| *tag.get(index).unwrap_or(&hash.as_bytes()[index]))
    }
}

/// Hashes the /24 or /48 of `ip`, since a NAT may have a pool of addresses.
fn compute_network_tag(ip: IpAddr) -> NetworkTag {
    let hash = match ip.to_canonical() {
        IpAddr::V4(ip) => blake3::hash(&ip.octets()[..3]),
        IpAddr::V6(ip) => blake3::hash(&ip.octets()[..6]),
    };
    [hash.as_bytes()[0], hash.as_bytes()[1]]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tag_depends_on_the_network_and_the_rest_on_the_address_and_the_server() {
        let [first, second] = [(); 2].map(|()| TokenIssuer::new());
        let [ip, neighbor_ip, other_ip] =
            ["192.0.2.1", "192.0.2.9", "198.51.100.1"].map(|text| text.parse().unwrap());
        let token = first.issue_token(ip);
        assert_eq!(
            get_network_tag(second.issue_token(neighbor_ip)),
            get_network_tag(token)
        );
        assert_ne!(
            get_network_tag(first.issue_token(other_ip)),
            get_network_tag(token)
        );
        assert!(first.is_valid(&token, ip));
        assert!(!first.is_valid(&token, neighbor_ip) && !second.is_valid(&token, ip));
    }
}
